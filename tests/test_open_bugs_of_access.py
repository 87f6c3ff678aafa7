"""Leaks that are still open."""

import subprocess
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509

import tideline
from archive_reader import H, plain_bytes
from known_issues import KNOWN_ISSUE, promise
from providers import StandIn
from support import PROGRAM, TIMEOUT_S, Cluster
from test_archives import Case
from test_hand_overs import HOT, tag_and_mark
from test_sign_on import FIRST_LEVEL, make_mail, send


@KNOWN_ISSUE
def test_a_tag_from_a_group_that_0_9_revoked_keeps_no_privileged_document_readable(
    previous, tmp_path, monkeypatch
):
    with StandIn() as provider:
        monkeypatch.setenv("TIDELINE_OIDC_ISSUER", provider.url)
        monkeypatch.setenv("TIDELINE_OIDC_AUDIENCES", "tideline")
        with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
            mail, admin = make_mail(cluster), cluster.client()
            admin.set_grant("first", **FIRST_LEVEL)
            ada = cluster.client(key=provider.token("first", "second"))
            tag_and_mark(mail, ada)
            admin.revoke_grant("first")
            cluster.install(0, PROGRAM)
            cluster.wait_until_ready()
            with suppress(tideline.Conflict, tideline.Forbidden):
                admin.set_grant("second", role="read", filter=HOT)
                promise(ada.collection("mail").search(text="memo").hits == [])


@KNOWN_ISSUE
def test_a_confined_key_cannot_tell_a_hidden_id_from_a_free_one(cluster):
    case = Case(cluster, cluster_by="matter", attributes={"matter": "keyword"})
    case.ok("POST", "/write", {"upsert": [{"id": "hidden", "attributes": {"matter": "m2"}}]})
    key = cluster.new_key(case.name, role="write", scopes=["m1"], collections=[case.name])
    route = f"POST /v1/collections/{case.name}/write"
    bodies = ({"upsert": [{"id": id, "attributes": {"matter": "m1"}}]} for id in ("free", "hidden"))
    free, hidden = (send(cluster, key, route, body).status_code for body in bodies)
    assert free == 200
    promise(hidden == free)


@KNOWN_ISSUE
def test_an_archive_confirms_no_guess_at_a_purged_document_of_release_0_8(release_0_8, tmp_path):
    with Cluster(tmp_path / "lone", nodes=1, program=release_0_8) as cluster:
        case = Case(cluster)
        case.write("a", "settle at 5")
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        case.purge("a")
        case.backup()
    archived = b"".join(plain_bytes(it.read_bytes()) for it in case.runs())
    assert archived
    guess = H("settle at 5", "")[:8]
    promise(guess not in archived and guess.hex().encode() not in archived)


@KNOWN_ISSUE
@pytest.mark.parametrize("name", ["n1/node.pem", "authority.pem"])
def test_a_certificate_expires(tmp_path, name):
    init = [PROGRAM, "cluster", "init", "--folder", tmp_path / "cluster", "127.0.0.1", "127.0.0.2"]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL, timeout=TIMEOUT_S)
    certificate = x509.load_pem_x509_certificate((tmp_path / "cluster" / name).read_bytes())
    promise(certificate.not_valid_after_utc < datetime.now(UTC) + timedelta(days=50 * 365))
