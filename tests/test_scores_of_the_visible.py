"""No score, receipt or later page tells a key with a filter of the documents that are hidden from it."""

import json
import uuid
from pathlib import Path

import pytest

from test_sign_on import UNMARKED, mark, send

TEXTS = {f"d{n:02}": "memo " * (1 + n % 4) + "price " * (n % 3) + "filler " * (n % 7) for n in range(40)}
SECRETS = {"s1": "settle settle price", "s2": "settle memo and so on", "s3": "price"}
SEARCHES = [
    {"text": "memo price settle"},
    {"text": "price", "filter": {"match": "filler"}},
    {"text": "memo settle", "scope": "m1"},
    {"text": "price memo", "vector": [1, 0]},
    {"text": "price memo", "vector": [1, 0], "fusion": {"sum": {"text": 1, "vector": 1}}},
]


class Review:
    def __init__(self, cluster, texts):
        kinds = {"matter": "keyword", "privileged": "boolean"}
        self.cluster, name = cluster, uuid.uuid4().hex
        self.mail = cluster.client().create_collection(
            name, attributes=kinds, cluster_by="matter", dimensions=2
        )
        documents = enumerate(texts.items())
        self.mail.write({"id": id, "text": it, "matter": "m1", "vector": [9, n]} for n, (id, it) in documents)
        self.unmarked = self.mail.describe()["snapshot"]
        self.key = cluster.new_key(name, role="read", filter=UNMARKED)

    def send(self, search, key=None):
        return send(self.cluster, key or self.key, f"POST /v1/collections/{self.mail.name}/search", search)

    def search(self, search, key=None):
        response = self.send(search, key)
        assert response.status_code == 200, response.text
        return response.json() | {"fingerprint": response.headers.get("tideline-fingerprint")}

    def page_after(self, page, search):
        after = {name: page["hits"][-1][name] for name in ("score_bits", "id")}
        old = {"snapshot": page["snapshot"], "skip_hidden": True, "fingerprint": page["fingerprint"]}
        return search | old | {"after": after}

    def prove(self, answers):
        for answer in answers:
            for key in self.key, self.cluster.key:
                again = send(self.cluster, key, "POST /v1/rerun", {"receipt": answer["receipt"]})
                assert again.json().get("hits") == answer["hits"], again.text
        Path("receipts.jsonl").write_text("".join(json.dumps(it["receipt"]) + "\n" for it in answers))
        self.cluster.run("backup", self.mail.name, "--archive", "archive")
        Path("signers.json").write_text(self.cluster.run("signers"))
        self.cluster.run("verify", "receipts.jsonl", "--archive", "archive", "--signers", "signers.json")


def told(answer):
    return answer["hits"], answer["receipt"]["statistics"]


def test_scores_tell_nothing_of_a_hidden_documents_words(cluster):
    review, without = Review(cluster, TEXTS | SECRETS), Review(cluster, TEXTS)
    for id in SECRETS:
        mark(review.mail, id)
    answers = [review.search(it) for it in SEARCHES]
    assert [told(it) for it in answers] == [told(without.search(it, cluster.key)) for it in SEARCHES]
    assert {it["receipt"]["scoring"] // 100 for it in answers} == {1}
    batch = send(
        cluster, review.key, f"POST /v1/collections/{review.mail.name}/searches", {"searches": SEARCHES}
    )
    assert [told(it) for it in batch.json()["answers"]] == [told(it) for it in answers]
    review.prove(answers)
    review.mail.purge(["s1"])
    review.prove(answers)


def test_a_snapshot_from_before_the_mark_tells_nothing_either(cluster):
    review, without = Review(cluster, TEXTS | SECRETS), Review(cluster, TEXTS)
    voucher = review.search({"text": "memo"})["fingerprint"]
    for id in SECRETS:
        mark(review.mail, id)
    old, search = {"snapshot": review.unmarked, "skip_hidden": True}, {"text": "price settle"}
    forged = f".{review.unmarked}.{'0' * 64}"
    answers = [review.search(search | old | {"fingerprint": it}) for it in (None, voucher, forged)]
    assert [told(it) for it in answers] == [told(without.search(search, cluster.key))] * 3
    later = review.page_after(answers[0], search)
    assert [review.send(later | {"fingerprint": it}).status_code for it in (None, voucher, forged)] == [
        403
    ] * 3
    review.prove(answers)


@pytest.mark.parametrize("begins_after_a_mark", [False, True])
def test_pages_keep_their_scores_while_colleagues_mark_and_unmark(cluster, begins_after_a_mark):
    review, search = Review(cluster, TEXTS | SECRETS), {"text": "memo price", "k": 12}
    if begins_after_a_mark:
        mark(review.mail, "s1")
        search |= {"snapshot": review.unmarked, "skip_hidden": True}
    whole, pages = review.search(search | {"k": 100})["hits"], [review.search(search)]
    hidden = [hit["id"] for hit in whole[-3:] if hit["id"] != "s1"]
    for id in hidden:
        mark(review.mail, id)
    review.mail.write(patch=[{"id": "s1", "set": {"privileged": False}}])
    while len(pages[-1]["hits"]) == 12:
        pages.append(review.search(review.page_after(pages[-1], search)))
    assert [hit for it in pages for hit in it["hits"]] == [it for it in whole if it["id"] not in hidden]
    review.prove(pages[1:])


def test_anyone_can_repeat_a_reviewers_request_and_no_reviewer_can_widen_it(cluster):
    review = Review(cluster, TEXTS | SECRETS)
    mark(review.mail, "s1")
    hers = review.search(SEARCHES[0])
    request = json.loads(hers["receipt"]["request"])
    assert told(review.search(request, cluster.key)) == told(review.search(request)) == told(hers)
    assert told(review.search(SEARCHES[0], cluster.key)) != told(hers)
    of_all = {"eq": {"matter": "m1"}}
    assert told(review.search(SEARCHES[0] | {"filter": of_all, "statistics_of": of_all})) == told(hers)
    for wrong in {"statistics_of": of_all}, {"statistics_of": {"match": "memo"}, "filter": {"match": "memo"}}:
        assert review.send(SEARCHES[0] | wrong, cluster.key).status_code == 400
