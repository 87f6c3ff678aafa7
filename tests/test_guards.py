"""What revoked keys, confined keys and people in several groups may do and learn."""

import json
from contextlib import closing
from http.client import HTTPSConnection

import pytest

import tideline
from test_meaning import endpoint, node  # noqa: F401
from test_sign_on import firm, make_mail, send  # noqa: F401


@pytest.mark.parametrize("route", ["versions", "purge/preview", "backup/plan"])
def test_a_key_that_is_revoked_before_its_body_arrives_gets_no_answer(cluster, empty, route):
    bodies = {"versions": {"ids": ["a"], "since": 0}, "backup/plan": {"location": "archive"}}
    body = json.dumps(bodies.get(route, {"ids": ["a"]})).encode()
    key = cluster.new_key(empty.name, role="admin")
    headers = {"Authorization": f"Bearer {key}", "Content-Length": len(body), "Expect": "100-continue"}
    with closing(HTTPSConnection(cluster.urls[0].removeprefix("https://"), context=cluster.trust)) as held:
        held.request("POST", f"/v1/collections/{empty.name}/{route}", headers=headers)
        assert b"100 Continue" in held.sock.recv(100)
        cluster.run("key", "revoke", empty.name)
        held.send(body)
        assert held.getresponse().status == 401


def test_a_key_that_is_revoked_while_the_model_works_writes_nothing(node, endpoint):  # noqa: F811
    admin = node.client()
    key = node.new_key("loader", role="write")
    endpoint.refusal = lambda _: not node.run("key", "revoke", "loader")
    with pytest.raises(tideline.Unauthorized):
        node.client(key=key).collection("mail").upload([{"id": "late", "text": "memo"}])
    assert admin.collection("mail").ranking(filter={"eq": {"_id": "late"}}).count == 0


def test_a_purge_locks_out_no_key_whose_filter_tests_only_ids(cluster, empty):
    key = cluster.new_key(empty.name, role="write", filter={"like": {"_id": "ABC-*"}})
    empty.write([{"id": "ABC-1"}])
    cluster.run("purge", empty.name, "ABC-1", "--yes")
    confined = cluster.client(key=key).collection(empty.name)
    assert confined.upload([{"id": "ABC-1"}, {"id": "ABC-2"}]).inserted == 1


def test_a_secret_is_stored_as_no_label_and_no_group(cluster, empty):
    with pytest.raises(tideline.InvalidRequest, match="a key's secret"):
        empty.place_hold(cluster.key)
    with pytest.raises(tideline.InvalidRequest, match="a key's secret"):
        cluster.client().set_grant(cluster.key, role="read")


def test_versions_are_listed_under_each_of_a_persons_groups(firm):  # noqa: F811
    cluster, provider = firm
    make_mail(cluster, name="two").write(delete=["m1-000", "m2-000", "m3-000"])
    for matter in ["m1", "m2"]:
        cluster.client().set_grant(matter, role="read", scopes=[matter])
    for matter, is_deleted in [("m1", True), ("m2", True), ("m3", False)]:
        asked = {"ids": ["m1-000", "m2-000", "m3-000"], "since": 0, "deleted": {"eq": {"matter": matter}}}
        told = send(cluster, provider.token("m1", "m2"), "POST /v1/collections/two/versions", asked).json()
        assert (list(told["versions"]), told["deleted"]) == (["m1-000", "m2-000"], is_deleted)


def test_bringing_a_document_back_vouches_for_no_tag_of_a_persons_own(firm):  # noqa: F811
    cluster, provider = firm
    mail = make_mail(cluster, name="junk")
    cluster.client().set_grant("taggers", role="review", may_patch=["tags"])
    cluster.client().set_grant("cleaners", role="write", filter={"eq": {"tags": "junk"}})
    hers = cluster.client(key=provider.token("taggers", "cleaners")).collection("junk")
    hers.write(patch=[{"id": "m1-000", "add": {"tags": ["junk"]}}])
    mail.write(delete=["m1-000"])
    mail.upload([{"id": "m1-000"}], bring_back=["deleted"])
    assert mail.document("m1-000").attributes["tags"] == ["junk"]
    with pytest.raises(tideline.Forbidden):
        hers.write(delete=["m1-000"])


def test_a_new_value_undoes_a_mark_only_if_its_attribute_is_named(cluster, empty, tmp_path):
    empty.write([{"id": "a", "text": "memo"}])
    empty.write(patch=[{"id": "a", "set": {"privileged": True}}])
    (tmp_path / "again.csv").write_text("id,text,privileged\na,memo,No\n")
    assert "--override" in cluster.refuse("import", empty.name, "again.csv", "--replace")
    with pytest.raises(tideline.NotAllUploaded, match=r"attributes\.privileged"):
        empty.upload([{"id": "a", "privileged": False}], replace=True, override=["custodian"])
    assert empty.document("a").attributes == {"privileged": True}
    cluster.run("import", empty.name, "again.csv", "--replace", "--override", "privileged")
    assert empty.document("a").attributes == {"privileged": False}
