"""What a purge leaves for a scope's hash chain confirms no guess, and old and new receipts verify."""

from base64 import b64decode
from hashlib import sha256

import pytest
from blake3 import blake3

from archive_reader import H, plain_bytes
from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, Cluster, eventually
from test_archives import Case
from test_disclose import Firm, assert_verdict

SCOPED = {"cluster_by": "matter", "attributes": {"matter": "keyword"}}


def write(case, *ids):
    records = [{"id": id, "text": "settle at 5", "attributes": {"matter": "m1"}} for id in ids]
    case.ok("POST", "/write", {"upsert": records})


def is_confirmed(case, id):
    archived = b"".join(plain_bytes(it.read_bytes()) for it in case.runs())
    content = archived.partition(bytes([5, len(id)]) + id.encode())[2][:32]
    chains = b64decode(next(case.folder.glob("scope-chains-*")).read_bytes())
    secret = chains.partition(b"secret\xc4\x20")[2][:32]
    assert content and secret
    salts = blake3(b"f" + H("upsert", id, content), key=secret).digest(48)
    fields = [salts[:16] + b"settle at 5", salts[16:32] + bytes(4), salts[32:] + b"km1"]
    return sha256(b"".join(sha256(it).digest() for it in fields)).digest() in archived


def upgrade(cluster):
    cluster.install(0, PROGRAM)
    cluster.wait_until_ready()
    eventually(
        "the new version", lambda: cluster.http.get(f"{cluster.urls[0]}/v1/cluster").json()["version"] > 7
    )


def test_an_archive_confirms_no_guess_at_a_purged_document_of_a_scope(cluster):
    case = Case(cluster, **SCOPED)
    write(case, "a")
    case.purge("a")
    case.backup()
    assert not is_confirmed(case, "a")


@pytest.mark.parametrize("past", ["nothing", "a restore", "a closing"])
def test_a_collection_of_0_9_leaves_no_guess_at_later_documents_and_all_its_receipts_verify(
    previous, tmp_path, past
):
    def receipts():
        search = {"scope": "m1", "filter": {"in": {"_id": ["kept", "later"]}}}
        return [case.ok("POST", "/search", search)["receipt"]]

    with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
        case = Case(cluster, **SCOPED)
        write(case, "old", "kept")
        eventually("the chains", lambda: "scope_root" in receipts()[0])
        all = receipts()
        upgrade(cluster)
        if past == "a restore":
            case.backup()
            case.drop_and_restore()
        for step in ["close", "open"] * (past == "a closing"):
            cluster.run("collection", step, case.name, "--archive=archive")
        write(case, "new", "later")
        all += receipts()
        case.backup()
        case.purge("old", "new")
        eventually("the erasure", lambda: not case.ok("GET", "")["erasing"])
        case.backup()
        assert [is_confirmed(case, it) for it in ["old", "new"]] == [True, False]
        case.drop_and_restore()
        write(case, "last")
        assert_verdict(Firm(cluster, case.name).disclose(all + receipts()), 4, "VERIFIED OVER")


@KNOWN_ISSUE
def test_an_archive_confirms_no_guess_at_a_purged_document_that_0_9_wrote_into_a_scope(previous, tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
        case = Case(cluster, **SCOPED)
        write(case, "a")
        upgrade(cluster)
        case.purge("a")
        case.backup()
    promise(not is_confirmed(case, "a"))
