"""Passages, `similar`, `_written`, `collapse` and batches, through Python and the command line."""

import json
from pathlib import Path

import numpy as np
import pytest

import tideline
from test_meaning import MAIL, endpoint, node  # noqa: F401

QUESTION = "toxic river contamination"


def long_document(mail):
    text = "Café. " + MAIL["lunch"] + MAIL["pollution"]
    middle, end = len(text.encode()) - len(MAIL["pollution"]), len(text.encode())
    first, second = mail.embed([MAIL["lunch"], QUESTION], "document")
    passages = [{"start": 0, "end": middle, "vector": first}, {"start": middle, "end": end, "vector": second}]
    return {"id": "long", "text": text, "passages": passages}


def test_passages_are_uploaded_imported_and_shown(node):  # noqa: F811
    mail = node.client().collection("mail")
    document = long_document(mail)
    assert mail.upload([document]).inserted == 1
    answer = mail.search(sentence=QUESTION, include=["passage"], k=2)
    assert [(hit.id, hit.passage and hit.passage.index) for hit in answer] == [
        ("long", 1),
        ("pollution", None),
    ]
    assert answer.to_arrow()["passage"].to_pylist() == [MAIL["pollution"], None]
    assert [it.end for it in mail.document("long").passages] == [it["end"] for it in document["passages"]]
    assert "...The chemicals" in node.run("search", "mail", "--meaning", QUESTION, "-k", "1")
    assert "lunch" in node.run("search", "mail", "--like", "long", "-k", "2")

    Path("long.jsonl").write_text(json.dumps(document, default=np.ndarray.tolist))
    node.run("import", "copy", "long.jsonl", "--create")
    assert node.client().collection("copy").document("long") == mail.document("long")


def test_a_sentence_in_similar_is_counted_reported_tagged_and_paged(node, endpoint):  # noqa: F811
    mail = node.client().collection("mail")
    best = mail.search(sentence=QUESTION, k=2).hits
    similar = {"and": [{"similar": {"sentence": QUESTION, "gte": best[1].score}}]}
    answer = mail.search(filter=similar, count=True)
    assert answer.count == 2 and "sentence" not in answer.receipt["request"]
    assert [hit.id for hit in mail.ranking(filter=similar, page_size=1)] == sorted(hit.id for hit in best)
    with pytest.raises(tideline.InvalidRequest, match="sentence: "):
        mail.search(filter=similar, after=answer.hits[0])
    report = mail.terms(["trout"], filter={"not": similar})
    assert report.total.hits == 0 and "sentence" not in report.receipt["request"]
    assert [it.count for it in mail.search_all([{"filter": similar, "count": True}] * 40)] == [2] * 40

    mail.add_attributes({"tags": "keywords"})
    first = mail.patch(similar, add={"tags": ["close"]}, idempotency_key="once")
    flags = ["--similar", QUESTION, "--at-least", str(best[1].score), "--where", "tags=close", "--json"]
    assert json.loads(node.run("search", "mail", *flags))["count"] == first.count == 2
    endpoint.spoil = lambda data: [it | {"embedding": it["embedding"][::-1]} for it in data]
    assert mail.patch(similar, add={"tags": ["close"]}, idempotency_key="once") == first


def test_groups_new_documents_and_batches_of_any_length(cluster):
    mail = cluster.client().create_collection("threads", attributes={"thread": "keyword"})
    since = mail.write([{"id": f"a{n}", "thread": f"t{n % 3}"} for n in range(9)])
    mail.write([{"id": "b"}, {"id": "c", "thread": "t0"}], patch=[{"id": "a8", "set": {"thread": "t0"}}])
    firsts = ["a0", "a1", "a2", "b"]
    ranking = mail.ranking(collapse="thread", page_size=2)
    assert (list(ranking.to_pandas()["id"]), ranking.count) == (firsts, 11)

    def found(*flags):
        return [hit["id"] for hit in json.loads(cluster.run("search", "threads", "--json", *flags))["hits"]]

    assert found("--collapse", "thread") == firsts
    assert found("--new-since", str(since)) == ["b", "c"]
    answers = mail.search_all({"k": 1 + n % 11} for n in range(1100))
    assert [len(answer.hits) for answer in answers] == [1 + n % 11 for n in range(1100)]
    assert len({answer.snapshot for answer in answers}) == 1
