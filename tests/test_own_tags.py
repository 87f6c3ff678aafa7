"""A person's own tag holds no document open to her, and costs her none that she would have had without it."""

import json
import uuid
from pathlib import Path

import pytest

import tideline
from support import Proxy
from test_sign_on import FIRST_LEVEL, firm, make_mail, mark, send  # noqa: F401

HOT = {"eq": {"tags": "hot"}}
OTHERS = ["m1-001", "m1-002"]


class Review:
    """Ada has tagged all of one matter, and a document of another."""

    def __init__(self, cluster, provider):
        self.cluster, self.provider, self.name = cluster, provider, uuid.uuid4().hex
        self.mail = make_mail(cluster, name=self.name)
        self.grant("first", **FIRST_LEVEL)
        self.grant("second", role="write", filter=HOT)
        patches = [{"id": id, "add": {"tags": ["hot"]}} for id in ["m1-000", *OTHERS, "m2-000"]]
        self.seen_by("first").write(patch=patches)
        self.ada = self.seen_by("second", "first")

    def grant(self, group, **settings):
        self.cluster.client().set_grant(group + self.name, collections=[self.name], **settings)

    def token(self, *groups, **claims):
        return self.provider.token(*[group + self.name for group in groups], **claims)

    def seen_by(self, *groups, **claims):
        client = self.cluster.client(key=self.token(*groups, **claims))
        return client.as_group(groups[0] + self.name).collection(self.name)

    def send(self, method, route, body=None):
        path = route if route.startswith("/") else f"/v1/collections/{self.name}/{route}"
        return send(self.cluster, self.token("second"), f"{method} {path}", body)

    def verify(self, file):
        self.cluster.run("backup", self.name, "--archive=archive")
        Path("signers.json").write_text(send(self.cluster, self.cluster.key, "GET /v1/signers").text)
        assert "VERIFIED" in self.cluster.run(
            "verify", *file.split(), "--archive=archive", "--signers=signers.json"
        )


@pytest.fixture
def review(firm):  # noqa: F811
    return Review(*firm)


def ids(collection, **search):
    return [hit.id for hit in collection.search(text="memo", scope="m1", **search)]


def test_a_persons_own_tag_does_not_keep_a_privileged_document_readable(firm):  # noqa: F811
    cluster, provider = firm
    mail = make_mail(cluster, name="hot")
    cluster.client().set_grant("first", collections=["hot"], **FIRST_LEVEL)
    cluster.client().set_grant("second", role="read", filter={"eq": {"tags": "hot"}})
    ada = cluster.client(key=provider.token("first", "second"))
    ada.collection("hot").write(patch=[{"id": "m1-000", "add": {"tags": ["hot"]}}])
    mark(mail, "m1-000")
    assert ada.as_group("second").collection("hot").search(text="memo").hits == []


def test_no_route_tells_of_a_document_that_only_her_tag_would_show(review):
    carried_over = {
        "id": "m1-000",
        "text": "memo secret",
        "matter": "m1",
        "tags": ["hot"],
        "privileged": True,
    }
    review.mail.write([carried_over])
    assert ids(review.ada) == OTHERS
    assert review.ada.search(count=True, facets={"privileged": {"top": 2}}).facets == {"privileged": {}}
    assert "m1-000" not in json.dumps(
        review.send("POST", "searches", {"searches": [{}]}).json()["answers"][0]["hits"]
    )
    assert "secret" not in review.send("POST", "explain", {"match": "sec*"}).raise_for_status().text
    assert [review.send("GET", f"documents/m1-000{it}").status_code for it in ["", "/history"]] == [404, 404]
    assert review.send("POST", "versions", {"ids": ["m1-000"], "since": 0}).json()["versions"] == {}
    listed = {"ids": ["m1-000"], "snapshot": review.mail.describe()["snapshot"], "has_text": True}
    assert review.send("POST", "production", listed).status_code == 409
    assert (
        review.send("POST", "patch", {"filter": {"match": "secret"}, "add": {"tags": ["x"]}}).json()["count"]
        == 0
    )
    guess = {"documents": [{"id": "m1-000", "text": "memo secret"}], "dry_run": True}
    assert review.send("POST", "load", guess).status_code == 403
    assert ids(review.seen_by("second", sub="bob")) == [*OTHERS, "m1-000"]


def test_old_snapshots_and_reruns_treat_it_like_any_hidden_document(review):
    before = review.ada.search(text="memo", scope="m1")
    mark(review.mail, "m1-000")
    review.mail.write(delete=["m1-000"])
    with pytest.raises(tideline.Forbidden):
        ids(review.ada, snapshot=before.snapshot)
    assert ids(review.ada, snapshot=before.snapshot, skip_hidden=True) == OTHERS
    assert review.send("GET", f"documents/m1-000?snapshot={before.snapshot}").status_code == 404
    assert review.send("POST", "/v1/rerun", {"receipt": before.receipt}).status_code == 403


def test_her_receipts_hold_for_everyone_and_name_no_other_matters_document(review):
    mark(review.mail, "m1-000")
    mark(review.mail, "m2-000")
    related = {"related": {"by": "matter", "to": {"match": "memo"}}}
    requests = [
        ("search", {"text": "memo", "filter": related}),
        ("terms", {"terms": ["memo"], "filter": related}),
    ]
    receipts = [
        review.send("POST", route, body | {"scope": "m1"}).json()["receipt"] for route, body in requests
    ]
    assert "m2-000" not in json.dumps(receipts)
    for is_marked in [True, False]:
        review.mail.write(patch=[{"id": "m1-000", "set": {"privileged": is_marked}}])
        for receipt in receipts:
            for key in [review.token("second"), review.cluster.key]:
                assert send(review.cluster, key, "POST /v1/rerun", {"receipt": receipt}).status_code == 200
    assert ids(review.ada, snapshot=receipts[0]["snapshot"]) == OTHERS
    assert len(ids(review.ada)) == 3
    Path("receipts.jsonl").write_text("".join(json.dumps(it) + "\n" for it in receipts))
    review.verify("receipts.jsonl")


def test_she_keeps_what_she_would_have_had_without_her_tag(review):
    assert len(ids(review.ada)) == len(ids(review.seen_by("second"))) == 3
    review.grant("log", role="read", filter={"eq": {"privileged": True}})
    mark(review.seen_by("first"), "m1-001")
    assert ids(review.seen_by("log")) == ["m1-001"]
    mark(review.mail, "m1-000")
    review.grant("counsel", role="read")
    assert len(ids(review.seen_by("second", "counsel"))) == 3
    assert ids(review.ada) == OTHERS
    review.mail.write(patch=[{"id": "m1-000", "add": {"tags": ["hot"]}}])
    assert len(ids(review.ada)) == 3


def test_her_export_verifies_although_another_document_is_marked_meanwhile(review, monkeypatch):
    def mark_another(_path, request, answer):
        if request.get("k") == 1 and request.get("count"):
            mark(review.mail, "m1-000")
        return answer

    with monkeypatch.context() as patch, Proxy(review.cluster, mark_another) as proxy:
        patch.setitem(review.cluster.http.headers, "Authorization", f"Bearer {review.token('second')}")
        chosen = json.dumps({"in": {"_id": OTHERS}})
        words = ["export", review.name, "--filter", chosen, "--page-size=1", "--not-privileged=tags"]
        assert "Exported 2 of 2" in review.cluster.run(*words, "--url", proxy.url, "-o", "out.csv")
    review.verify("out.csv.receipts.jsonl --export=out.csv")
