"""A request that has taken effect never reads as refused when it is sent again with its idempotency key."""

import random

import pytest

from support import PROGRAM, Cluster, eventually
from test_meaning import endpoint, node  # noqa: F401
from test_sign_on import FIRST_LEVEL, UNMARKED, mark, send

OLD = {"id": "old", "text": "minutes", "attributes": {"privileged": False}}
LOAD = {"documents": [OLD, {"id": "new", "text": "agenda"}], "replace": True, "idempotency_key": "1"}


def load(cluster, name, key):
    reply = send(cluster, key, f"POST /v1/collections/{name}/load", LOAD)
    assert reply.status_code == 200, reply.text
    return {verdict: ids for verdict, ids in reply.json().items() if verdict != "snapshot" and ids}


def test_a_resent_load_outlasts_the_hiding_of_a_document_that_it_skipped(cluster, empty):
    key = cluster.new_key(empty.name, role="write", filter=UNMARKED)
    empty.write([OLD])
    assert load(cluster, empty.name, key) == {"inserted": ["new"], "unchanged": ["old"]}
    mark(empty, "old")
    assert load(cluster, empty.name, key) == {"inserted": ["new"], "unchanged": ["old"]}
    send(
        cluster, cluster.key, f"POST /v1/collections/{empty.name}/purge", {"ids": ["old"]}
    ).raise_for_status()
    assert load(cluster, empty.name, key) == {"inserted": ["new"], "unchanged": ["old"]}


def test_a_resent_load_lists_each_id_once(cluster, empty):
    empty.write([OLD])
    load(cluster, empty.name, cluster.key)
    empty.write([OLD | {"text": "corrected minutes"}])
    mark(empty, "old")
    assert load(cluster, empty.name, cluster.key) == {"inserted": ["new"], "unchanged": ["old"]}


def test_a_late_copy_of_a_load_that_wrote_nothing_overwrites_no_later_write(cluster, empty):
    empty.write(LOAD["documents"])
    assert load(cluster, empty.name, cluster.key) == {"unchanged": ["old", "new"]}
    empty.write([OLD | {"text": "redacted"}])
    assert load(cluster, empty.name, cluster.key) == {"unchanged": ["old", "new"]}
    assert empty.document("old").text == "redacted"


def test_a_resent_load_needs_no_model(node, endpoint):  # noqa: F811
    node.client().collection("mail").add_attributes({"privileged": "boolean"})
    assert load(node, "mail", node.key) == {"inserted": ["old", "new"]}
    node.client().collection("mail").upload([OLD | {"text": "corrected minutes"}], replace=True)
    endpoint.refusal = lambda _: (401, {}, "wrong key")
    assert load(node, "mail", node.key) == {"inserted": ["old", "new"]}


def test_a_resent_mark_gets_its_first_answer_however_much_it_has_hidden(cluster, empty):
    snapshot = empty.write({"id": str(number)} for number in range(100_001))
    key = cluster.new_key(empty.name, **FIRST_LEVEL | {"may_patch": ["privileged"]})
    patch = {"filter": {"and": []}, "set": {"privileged": True}, "snapshot": snapshot, "skip_hidden": True}
    route = f"POST /v1/collections/{empty.name}/patch"
    first, second = [send(cluster, key, route, patch | {"idempotency_key": "1"}).json() for _ in range(2)]
    assert first["count"] == 100_001 and second == first


def test_a_resent_load_gives_the_number_of_its_write(cluster, empty):
    route = f"POST /v1/collections/{empty.name}/load"
    first = send(cluster, cluster.key, route, LOAD).json()
    mark(empty, "new")
    assert send(cluster, cluster.key, route, LOAD).json() == first


def test_a_resent_load_asks_for_no_record_again_whose_document_has_been_removed_since(cluster, empty):
    documents = [{"id": id, "text": "minutes"} for id in ("deleted", "purged", "new")]
    body = {"documents": documents, "bring_back": ["deleted", "purged"], "idempotency_key": "1"}
    route = f"POST /v1/collections/{empty.name}"
    empty.write(documents[:2])
    first = send(cluster, cluster.key, f"{route}/load", body).json()
    send(cluster, cluster.key, f"{route}/write", {"delete": ["deleted"]}).raise_for_status()
    assert send(cluster, cluster.key, f"{route}/load", body).json() == first
    send(cluster, cluster.key, f"{route}/purge", {"ids": ["purged", "new"]}).raise_for_status()
    assert send(cluster, cluster.key, f"{route}/load", body).json() == first


def loader(cluster, name, key=None, **body):
    def load(index=0, **others):
        request = body | {"idempotency_key": "1"} | others
        reply = send(cluster, key or cluster.key, f"POST /v1/collections/{name}/load", request, index)
        assert reply.status_code == 200, reply.text
        return reply.json()

    return load


def purge(cluster, name, *ids):
    send(cluster, cluster.key, f"POST /v1/collections/{name}/purge", {"ids": ids}).raise_for_status()


def test_a_resent_load_gets_every_list_of_its_first_answer_whatever_has_happened_since(own_cluster):
    cluster, attributes = own_cluster, {"privileged": "boolean"}
    mail = cluster.client().create_collection("mail", attributes=attributes)
    ids = ["unchanged", "replaced", "overruled", "both", "different", "deleted", "purged", "inserted"]
    records = [OLD | {"id": id} for id in ids]
    mail.write(it for it in records if it["id"] not in ("different", "inserted", "replaced", "both"))
    mail.write([{"id": "different"}, OLD | {"id": "replaced", "text": ""}, OLD | {"id": "both", "text": ""}])
    for id in ("overruled", "both", "different"):
        mark(mail, id)
    mail.write(delete=["deleted"])
    purge(cluster, "mail", "purged")
    load = loader(cluster, "mail", documents=records, replace=True)
    first = load()
    assert [name for name, items in first.items() if not items] == ["pending", "unembedded"]

    purge(cluster, "mail", *ids)
    mail.write({"id": id, "text": "redacted"} for id in ids)
    assert [load(index) for index in range(3)] == [first] * 3
    backwards = {name: it if name == "snapshot" else it[::-1] for name, it in first.items()}
    assert load(documents=records[::-1]) == backwards
    for index in range(3):
        cluster.stop(index)
    for index in range(3):
        cluster.start(index)
    cluster.wait_until_ready(0, 1, 2)
    assert load(1) == first
    cluster.run("backup", "--archive", "archive")
    cluster.client().drop_collection("mail")
    cluster.run("restore", "--archive", "archive")
    assert load(2) == first
    assert {hit.text for hit in mail.search(k=10, include=["text"])} == {"redacted"}


def test_a_load_that_writes_nothing_keeps_its_answer_and_the_collections_snapshot(cluster, empty):
    snapshot = empty.write([OLD])
    load = loader(cluster, empty.name, documents=[OLD])
    first = load()
    assert first["snapshot"] == empty.describe()["snapshot"] == snapshot
    empty.write([OLD | {"text": "corrected minutes"}])
    assert [load(index) for index in range(3)] == [first] * 3


def test_a_confined_keys_resend_asks_for_no_record_that_has_been_purged_and_redacted(cluster, empty):
    empty.write([OLD])
    load = loader(cluster, empty.name, cluster.new_key(empty.name, role="write", filter=UNMARKED), **LOAD)
    first = load()
    purge(cluster, empty.name, "old")
    empty.write([OLD | {"text": "redacted"}])
    assert load() == first and first["unchanged"] == ["old"]


def test_a_resend_asks_for_no_record_that_was_corrected_while_its_first_try_ran(node, endpoint):  # noqa: F811
    mail = node.client().collection("mail")
    mail.upload([old := {"id": "old", "text": "minutes"}])

    def correct_and_refuse(texts):
        if texts == ["agenda"]:
            mail.write([old | {"text": "corrected minutes"}])
        return (400, {}, f"it can't read {texts}") if "xyzzy" in texts else None

    endpoint.refusal = correct_and_refuse
    documents = [old, {"id": "new", "text": "agenda"}, {"id": "odd", "text": "xyzzy"}]
    load = loader(node, "mail", documents=documents, replace=True)
    first = load()
    assert mail.document("old").text == "corrected minutes"
    assert first["unchanged"] == ["old"] and "xyzzy" in first["unembedded"][0]["reason"]
    endpoint.refusal = lambda _: None
    assert load() == first


def test_a_load_leaves_the_records_pending_for_which_its_answer_has_no_room(cluster):
    names, rng = [f"a{number}" for number in range(200)], random.Random(1)
    wide = cluster.client().create_collection("wide-answer", attributes=dict.fromkeys(names, "boolean"))
    wide.write({"id": f"{number:05}"} for number in range(8000))
    documents = [
        {"id": f"{number:05}", "attributes": dict.fromkeys(rng.sample(names, 30), True)}
        for number in range(8001)
    ]
    load = loader(cluster, wide.name, documents=documents)
    first = load()
    ids = [it["id"] for it in first["different"]] + first["pending"]
    assert first["different"] and ids == [it["id"] for it in documents] and load() == first
    assert wide.search(count=True).count == 8000
    assert load(documents=documents[-1:], idempotency_key="2")["inserted"] == ["08000"]


@pytest.mark.parametrize("later", [{"text": "redacted"}, {"attributes": {"privileged": True}}], ids=str)
def test_a_resend_whose_first_answer_was_not_kept_asks_for_no_record_and_says_why(
    tmp_path, release_0_8, later
):
    with Cluster(tmp_path / "lone", nodes=1, program=release_0_8) as cluster:
        mail = cluster.client().create_collection("mail", attributes={"privileged": "boolean"})
        mail.write([OLD])
        first = loader(cluster, "mail", **LOAD)()
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        eventually(
            "the new version", lambda: send(cluster, cluster.key, "GET /v1/cluster").json()["version"] > 6
        )
        assert loader(cluster, "mail", **LOAD)() == first
        mail.write([OLD | later])
        reply = send(cluster, cluster.key, "POST /v1/collections/mail/load", LOAD)
        if "text" in later:
            # A record that would undo a redaction is not written in any case, so no answer has to be guessed.
            assert reply.json() == first | {"unchanged": [], "different": [{"id": "old", "fields": ["text"]}]}
        else:
            assert reply.status_code == 409 and f"took effect as write {first['snapshot']}" in reply.text
        assert all(getattr(mail.document("old"), name) == it for name, it in later.items())
