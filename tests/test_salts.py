"""What a purge leaves of a document confirms no guess at it, and a resend is recognised all the same."""

import json

from archive_reader import H, plain_bytes
from support import PROGRAM, Cluster, eventually
from test_archives import Case


def test_an_archive_confirms_no_guess_at_a_purged_document(cluster):
    case = Case(cluster)
    number = case.write("a", "settle at 5", idempotency_key="8f3c1d")
    case.purge("a")
    case.backup()
    archived = b"".join(plain_bytes(it.read_bytes()) for it in case.runs() + case.keys_files())
    content = H("settle at 5", "")
    write = H(H("upsert", "a", content))
    chain = H(bytes(32), number.to_bytes(8, "little"), write)
    assert b'"keys"' in archived
    assert not any(it[:8] in archived or it[:8].hex().encode() in archived for it in (content, write, chain))
    case.drop_and_restore()
    assert case.write("a", "settle at 5", idempotency_key="8f3c1d") == number and not case.found()


def test_the_same_document_gets_another_salt_each_time_and_no_fetch_shows_it(cluster):
    case = Case(cluster)
    case.write("a")
    case.ok("POST", "/load", {"documents": [{"id": "b", "text": "price"}]})
    last = case.write("a")
    writes = case.ok("GET", f"/history?after=0&through={last}")["writes"]
    assert len({salt for write in writes for salt in write["salts"]}) == 3
    assert "salt" not in json.dumps(case.ok("GET", "/documents/a"))


def test_a_resend_is_recognised_across_the_upgrade(tmp_path, release_0_8):
    with Cluster(tmp_path / "lone", nodes=1, program=release_0_8) as cluster:
        case = Case(cluster)
        number = case.write("a", "settle", idempotency_key="k")
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        eventually(
            "the new version", lambda: cluster.http.get(f"{cluster.urls[0]}/v1/cluster").json()["version"] > 6
        )
        assert case.write("a", "settle", idempotency_key="k") == number
        other = {"upsert": [{"id": "a", "text": "fight"}], "idempotency_key": "k"}
        assert case.send("POST", "/write", other).status_code == 409
