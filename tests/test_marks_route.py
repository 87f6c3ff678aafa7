"""The one rule by which the console, `export` and `disclose` learn of the marks that stop a hand-over."""

import uuid

from test_sign_on import UNMARKED, mark, send


def test_a_node_finds_the_marks_of_documents_and_of_their_relatives(cluster):
    kinds = {"family": "keyword", "tags": "keywords", "privileged": "boolean"}
    mail = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds)
    tags = {
        "a": ["hot", "Work Product"],
        "a.1": ["odd"],
        "b": ["privileged"],
        "b.1": None,
        "c": ["privileged"],
    }
    before = mail.write({"id": id, "family": id[0], "tags": it} for id, it in tags.items())
    mark(mail, "a")

    def found(key=cluster.key, **request):
        answer = send(
            cluster, key, f"POST /v1/collections/{mail.name}/marks", {"ids": ["a.1", "b"]} | request
        )
        return [(it["verdict"], it["value"], it["ids"], it["relatives"]) for it in answer.json()["marks"]]

    flag, tag = ("privileged", True, [], ["a"]), ("privileged", "Work Product", [], ["a"])
    own = [("privileged", "privileged", ["b"], []), ("unknown", "odd", ["a.1"], [])]
    assert found() == [flag, tag, *own]
    assert found(snapshot=before) == [tag, *own]
    assert found(relatives_only=True) == [flag, tag]
    assert found(withheld=[{"eq": {"privileged": True}}]) == found(not_families=["family"]) == own
    key = cluster.new_key(mail.name, role="read", filter=UNMARKED)
    assert found(key) == found(key, snapshot=before) == own
