"""`import` and `upload` embed what they write, also if the model's endpoint refuses some of it."""

import email.utils
import itertools
import json
import re
import textwrap
import time
from pathlib import Path

import numpy as np
import pytest

import tideline
from support import ROOT, TIMEOUT_S
from test_import import save
from test_import_keeps_tags import RECORDS, mark_all, marked, texts
from test_load_files import rejects
from test_meaning import MAIL, endpoint, node  # noqa: F401

IMPORT = ["import", "notes", "in.jsonl"]


@pytest.fixture
def model(endpoint):  # noqa: F811
    return endpoint


@pytest.fixture
def host(node):  # noqa: F811
    return node


@pytest.fixture
def notes(host, model):
    notes = host.client().create_collection("notes", model="words", attributes={"privileged": "boolean"})
    model.requests.clear()
    return notes


def inputs(model):
    return [text for request in model.requests for text in request["input"]]


def has_vector_of(collection, id, model, text):
    [hit] = collection.search(filter={"eq": {"_id": id}}, include=["vector"]).hits
    expected = model.embed(text)
    return np.allclose(hit.vector, expected / np.linalg.norm(expected), atol=1e-6)


def test_mail_is_found_by_its_body_however_many_recipients_it_has(host, notes, model):
    recipients = ", ".join(f"person{number}@enron.com" for number in range(200))
    for name, body in MAIL.items():
        Path(f"{name}.eml").write_text(f"From: a@enron.com\nTo: {recipients}\nSubject: Note\n\n{body}")
    host.run("import", "notes", *Path().glob("*.eml"), "--create")
    assert sorted(inputs(model)) == sorted(f"Note\n\n{body}" for body in MAIL.values())
    [hit] = notes.search(sentence="toxic river contamination", k=1, include=["text"]).hits
    assert MAIL["pollution"] in hit.text and "person199@enron.com" in hit.text


def test_an_upload_embeds_only_what_it_writes(notes, model):
    notes.upload(iter([{"id": "D00", "text": "draft"}, *RECORDS, {"id": "blank"}]), batch_size=1)
    assert notes.search(sentence="memo", count=True).count == 60 and has_vector_of(
        notes, "D00", model, "memo 0"
    )
    tagged = mark_all(notes)
    model.requests.clear()
    assert notes.upload(RECORDS).unchanged == 60 and not model.requests
    notes.upload([RECORDS[0], {"id": "D01", "text": "lunch"}], replace=True)
    assert (
        inputs(model) == ["lunch"] and has_vector_of(notes, "D01", model, "lunch") and marked(notes) == tagged
    )


def test_the_guides_recipes_give_documents_vectors_and_keep_their_tags(notes, model):
    guide = (ROOT / "docs/guides/search-by-meaning.md").read_text()
    fill_in, renew = map(textwrap.dedent, re.findall(r"(?:^    (?:mail\.|hits).*\n)+", guide, re.M))
    notes.upload(RECORDS, embed=False)
    tagged = mark_all(notes)
    assert not notes.search(sentence="memo").hits
    exec(fill_in, {"mail": notes})
    assert notes.search(sentence="memo", count=True).count == 60 and marked(notes) == tagged
    embed = model.embed
    model.embed = lambda text: -embed(text)
    exec(renew, {"mail": notes})
    assert has_vector_of(notes, "D07", model, "memo 7") and marked(notes) == tagged


@pytest.mark.parametrize("status", [400, 413, 422, 500])
def test_a_refused_call_is_split_and_then_a_refused_text(host, notes, model, status):
    def refusal(texts):
        return (len(texts) > 3 or max(map(len, texts)) > 500) and (status, {}, "too much")

    model.refusal = refusal
    long = "The chemicals leaked. " * 100
    save("in.jsonl", [*RECORDS[:30], {"id": "long", "text": long}, *RECORDS[30:]])
    host.run(*IMPORT)
    assert_covered(notes.document("long"), model)
    assert all(has_vector_of(notes, it["id"], model, it["text"]) for it in RECORDS)
    assert notes.search(sentence=long[:500]).hits[0].id == "long"
    with pytest.raises(
        tideline.ModelUnavailable if status == 500 else tideline.InvalidRequest, match="too much"
    ):
        host.client(retry_for_s=0).collection("notes").search(sentence=long)


def test_a_failure_by_chance_cuts_no_text(notes, model):
    calls, text = itertools.count(), "The chemicals leaked. " * 20 + "Lunch?"
    model.refusal = lambda _: next(calls) == 0 and (500, {}, "oops")
    notes.upload([{"id": "a", "text": text}])
    assert has_vector_of(notes, "a", model, text)


@pytest.fixture(params=["refusal", "zero vector", None, "NaN", float("nan"), 1e39, "no vector"], ids=str)
def reason(request, model):
    """The model has no vector for D01."""
    if request.param == "refusal":
        model.refusal = lambda texts: "memo 1" in texts and (400, {}, "against the policy")
        return "against the policy"
    embed = model.embed
    if request.param != "zero vector":
        odd = np.array([request.param] * 256 * (request.param != "no vector"), object)
        model.embed = lambda text: odd if text == "memo 1" else embed(text)
        return "its endpoint"
    model.embed = lambda text: embed(text) * (text != "memo 1")
    return "zero vector"


def test_a_record_that_gets_no_vector_is_named_or_set_aside(host, notes, reason):
    save("in.jsonl", RECORDS[:3])
    said = host.refuse(*IMPORT)
    assert "in.jsonl, line 2: D01" in said and reason in said and set(texts(notes)) == {"D00", "D02"}
    assert json.loads(host.run(*IMPORT, "--rejects=rejects.jsonl", "--json"))["rejected"] == 1
    [reject] = rejects()
    assert reject["id"] == "D01" and reason in reject["reason"]
    with pytest.raises(tideline.NotAllUploaded, match=reason) as failure:
        notes.upload(RECORDS)
    assert failure.value.ids == ["D01"] and len(texts(notes)) == 59


@pytest.mark.parametrize("status", [400, 404])
def test_an_endpoint_that_refuses_everything_has_no_record_set_aside(host, notes, model, status):
    model.refusal = lambda _: (status, {}, "no such model")
    save("in.jsonl", RECORDS)
    assert "no such model" in host.refuse(*IMPORT, "--rejects=rejects.jsonl")
    assert not rejects() and not texts(notes)


@pytest.mark.parametrize("as_date", [False, True])
def test_an_endpoint_is_left_alone_for_as_long_as_it_asks(host, notes, model, as_date):
    calls = []

    def refusal(_):
        calls.append(time.time())
        pause = email.utils.formatdate(time.time() + 4, usegmt=True) if as_date else "3"
        return len(calls) == 1 and (429, {"Retry-After": pause}, "slow down")

    model.refusal = refusal
    with pytest.raises(tideline.ModelUnavailable, match="slow down"):
        host.client(retry_for_s=0).collection("notes").search(sentence="memo")
    assert host.client(retry_for_s=0).collection("notes").upload(RECORDS).inserted == 60
    assert calls[1] - calls[0] >= 2.9


def test_what_has_been_embedded_is_written_although_the_endpoint_then_fails(host, notes, model):
    model.refusal = lambda texts: "memo 20" in texts and (503, {}, "restarting")
    with pytest.raises(tideline.ModelUnavailable, match="restarting"):
        host.client(retry_for_s=0, timeout_s=TIMEOUT_S).collection("notes").upload(RECORDS)
    written = len(texts(notes))
    model.refusal = lambda _: None
    assert 0 < written <= 20 and notes.upload(RECORDS).inserted == 60 - written


LONG = "".join(f"Clause {number} of the café's lease is\r\nbinding. " for number in range(400))


def assert_covered(document, model):
    """The passages leave out only blanks, and each has the vector of its own text."""
    text, reached = document.text.encode(), 0
    for passage in document.passages:
        assert not text[reached : passage.start].strip()
        expected = model.embed(text[passage.start : passage.end].decode())
        assert np.allclose(passage.vector, expected / np.linalg.norm(expected), atol=1e-6)
        reached = max(reached, passage.end)
    assert not text[reached:].strip()


def test_a_long_text_is_covered_by_overlapping_passages(host, notes, model):
    save("in.jsonl", [{"id": "imported", "text": LONG}])
    host.run(*IMPORT)
    notes.upload(iter([{"id": "uploaded", "text": "draft"}, {"id": "uploaded", "text": LONG}]), batch_size=1)
    for document in map(notes.document, ["imported", "uploaded"]):
        assert_covered(document, model)
        assert all(later.start < it.end for it, later in itertools.pairwise(document.passages))


def test_a_text_that_takes_several_requests_is_embedded_once(notes, model):
    calls = itertools.count(1)
    model.refusal = lambda _: next(calls) % 4 == 0 and model.requests.pop() and (503, {}, "restarting")
    notes.upload([{"id": "long", "text": LONG}])
    assert_covered(notes.document("long"), model)
    assert len(inputs(model)) == len(notes.document("long").passages) and next(calls) > 8


def test_a_text_with_too_many_passages_is_refused_before_any_call(host, notes, model):
    save("in.jsonl", [{"id": "huge", "text": LONG * 300}])
    assert "over 4096 passages" in host.refuse(*IMPORT) and not model.requests
    host.run(*IMPORT, "--no-embed", "--progress=other")
    assert notes.search(text="lease").hits[0].id == "huge"
    with pytest.raises(tideline.InvalidRequest, match="reembed"):
        notes.upload([{"id": "huge"}], reembed=True)
