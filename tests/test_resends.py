"""A request that has taken effect never reads as refused when it is sent again with its idempotency key."""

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
    assert load(cluster, empty.name, key) == {"inserted": ["new"], "pending": ["old"]}
    send(
        cluster, cluster.key, f"POST /v1/collections/{empty.name}/purge", {"ids": ["old"]}
    ).raise_for_status()
    assert load(cluster, empty.name, key) == {"inserted": ["new"], "pending": ["old"]}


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
    second = send(cluster, cluster.key, f"{route}/load", body).json()
    assert second == first | {"unchanged": ["deleted"], "purged": ["purged"]}
