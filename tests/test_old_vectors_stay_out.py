"""After `new_model`, no vector of the model before passes for a new one."""

from contextlib import suppress

import numpy as np
import pytest

import tideline
from known_issues import KNOWN_ISSUE, promise
from test_changed_model import change
from test_exports_after_changes import attempt
from test_meaning import MAIL, endpoint, node  # noqa: F401


def embed_anew(mail):
    """As the guide says."""
    mail.upload(({"id": hit.id} for hit in mail.ranking()), replace=True, reembed=True, new_model=True)


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("is_changed", [False, True], ids=["control", "new model"])
def test_a_deleted_document_comes_back_without_the_old_models_vector(node, endpoint, is_changed, replace):  # noqa: F811
    mail = node.client().collection("mail")
    mail.write(delete=["lunch"])
    if is_changed:
        change(endpoint)
    embed_anew(mail)
    mail.upload([{"id": "lunch", "text": MAIL["lunch"]}], replace=replace, bring_back=["deleted"])
    best = mail.search(sentence=MAIL["lunch"]).hits[0]
    assert best.id == "lunch" and np.isclose(best.score, 1, atol=0.02)


def test_a_vector_without_a_text_is_named_and_passes_for_no_new_one(node, endpoint):  # noqa: F811
    mail = node.client().collection("mail")
    mail.add_attributes({"tag": "keyword"})
    mail.write([{"id": "photo", "vector": endpoint.embed("a beach")}])
    confined = node.client(key=node.new_key("reader", role="read", filter={"eq": {"tag": "x"}}))
    change(endpoint)
    for new_model in True, False:
        with pytest.raises(tideline.NotAllUploaded, match="'photo' gets no vector: it has no text"):
            records = [{"id": id, "tag": "seen"} for id in [*MAIL, "photo"]]
            mail.upload(records, replace=True, reembed=True, new_model=new_model)
    with pytest.raises(tideline.Conflict, match=r'as is that of \["photo"\]'):
        mail.search(sentence="a meal to eat")
    with pytest.raises(tideline.Conflict, match="still has vectors") as refusal:
        confined.collection("mail").search(sentence="a meal to eat")
    assert "photo" not in str(refusal.value)
    mail.upload([{"id": "photo", "vector": endpoint.embed("a beach")}], replace=True, reembed=True)
    assert mail.search(sentence="a beach").hits[0].id == "photo"


@KNOWN_ISSUE
@pytest.mark.parametrize("flag", ["--bring-back=deleted", "--replace"])
def test_an_export_from_before_a_new_model_brings_no_old_vector_back(node, endpoint, flag):  # noqa: F811
    mail = node.client().collection("mail")
    node.run("export", "mail", "--all-attributes", "--with-vectors", "-o", "before.jsonl")
    mail.write(delete=["lunch"])
    change(endpoint)
    embed_anew(mail)
    attempt(node, "import", "mail", "before.jsonl", flag)
    id = "cartel" if flag == "--replace" else "lunch"
    hits = mail.search(sentence=MAIL[id], filter={"eq": {"_id": id}}).hits
    promise(all(np.isclose(hit.score, 1, atol=0.02) for hit in hits))


@KNOWN_ISSUE
def test_a_photo_with_the_present_models_vector_takes_an_overlay_that_embeds_anew(node, endpoint):  # noqa: F811
    mail = node.client().collection("mail")
    mail.add_attributes({"tag": "keyword"})
    change(endpoint)
    embed_anew(mail)
    mail.write([{"id": "photo", "vector": endpoint.embed("a beach")}])
    with suppress(tideline.NotAllUploaded):
        mail.upload([{"id": "photo", "tag": "seen"}], replace=True, reembed=True)
    promise(mail.document("photo").attributes == {"tag": "seen"})
