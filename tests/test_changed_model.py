"""Vectors of two models never meet in a collection, although no endpoint gives the same bits twice."""

import time
from pathlib import Path

import numpy as np
import pytest

import tideline
from test_meaning import MAIL, endpoint, node  # noqa: F401

NEW = [{"id": "new", "text": "The river is poisoned."}]
USES = {
    "search": lambda mail: mail.search(sentence="a meal to eat"),
    "load": lambda mail: mail.upload(NEW),
    "reembed": lambda mail: mail.upload([{"id": "lunch"}], replace=True, reembed=True),
    "embed": lambda mail: mail.embed(["a meal to eat"]),
}


def change(endpoint, how=lambda vector: vector[::-1]):  # noqa: F811
    """Returns the model as it was."""
    embed = endpoint.embed
    endpoint.embed = lambda text: how(embed(text))
    return embed


@pytest.mark.parametrize("between", ["nothing", "restart", "closing"])
def test_every_use_of_another_model_is_refused_until_the_first_is_back(node, endpoint, between):  # noqa: F811
    first = change(endpoint)
    if between == "restart":
        node.stop(0)
        node.start(0)
        node.wait_until_ready()
    elif between == "closing":
        node.run("collection", "close", "mail", "--archive=archive")
        node.run("collection", "open", "mail", "--archive=archive")
    mail = node.client().collection("mail")
    for use in USES.values():
        with pytest.raises(tideline.Conflict, match="no longer gives the vectors that mail has"):
            use(mail)
    assert mail.search(count=True).count == len(MAIL) + 1
    endpoint.embed = first
    assert all(use(mail) is not None for use in USES.values())


def test_a_model_that_strays_in_its_last_digits_passes(node, endpoint):  # noqa: F811
    random, mail = np.random.default_rng(0), node.client().collection("mail")
    change(endpoint, lambda vector: (vector * random.normal(1, 0.01, vector.shape)).astype("f2"))
    assert mail.upload(NEW).inserted == 1
    assert {mail.search(sentence="a meal to eat").hits[0].id for _ in range(20)} == {"lunch"}


def test_a_change_in_the_middle_of_a_load_is_refused(node, endpoint):  # noqa: F811
    waiting, mail = [endpoint], node.client().collection("mail")
    endpoint.refusal = lambda _: waiting and change(waiting.pop()) and None
    with pytest.raises(tideline.Conflict, match="no longer gives"):
        mail.upload(NEW)


def test_embedding_anew_takes_the_new_model_for_that_collection_only(node, endpoint):  # noqa: F811
    client = node.client()
    client.create_collection("notes", model="words").upload(NEW)
    change(endpoint)
    mail = client.collection("mail")
    mail.upload([{"id": id} for id in MAIL], replace=True, reembed=True, new_model=True)
    assert mail.search(sentence="a meal to eat").hits[0].id == "lunch"
    with pytest.raises(tideline.Conflict, match="that notes has"):
        client.collection("notes").search(sentence="a meal to eat")


@pytest.mark.parametrize("between", ["nothing", "restart", "restore"])
def test_no_search_by_meaning_meets_the_vectors_of_two_models(node, endpoint, between):  # noqa: F811
    first, rest = change(endpoint), [{"id": id} for id in MAIL if id != "lunch"]
    Path("one.csv").write_text("id\nlunch\n")
    for model in [endpoint.embed, first]:
        endpoint.embed = model
        node.run("import", "mail", "one.csv", "--no-text", "--replace", "--reembed", "--new-model")
        if between == "restart":
            node.stop(0)
            node.start(0)
            node.wait_until_ready()
        elif between == "restore":
            node.run("backup", "mail", "--archive=archive")
            node.client().drop_collection("mail")
            node.run("restore", "mail", "--archive=archive")
        mail = node.client().collection("mail")
        with pytest.raises(tideline.Conflict, match="still has vectors of the one before"):
            mail.search(sentence="a meal to eat")
        with pytest.raises(tideline.Conflict, match="still has vectors of the one before"):
            mail.upload(rest, replace=True)
        assert mail.search(count=True).count == len(MAIL) + 1
        mail.upload(rest, replace=True, reembed=True)
        assert mail.search(sentence="a meal to eat").hits[0].id == "lunch"
        mail.upload(rest, replace=True)


def test_no_sentence_meets_the_old_models_vectors_in_an_old_snapshot(node, endpoint):  # noqa: F811
    mail = node.client().collection("mail")
    then, [vector] = mail.describe()["snapshot"], mail.embed(["a meal to eat"])
    change(endpoint)
    mail.upload([{"id": id} for id in MAIL], replace=True, reembed=True, new_model=True)
    now, sentence = mail.describe()["snapshot"], "a meal to eat"
    alike, several = {"similar": {"sentence": sentence, "gte": 0.1}}, node.client().several(["mail"])
    for use in [
        lambda at: mail.search(sentence=sentence, snapshot=at),
        lambda at: mail.search(filter=alike, snapshot=at),
        lambda at: mail.search_all([{"sentence": sentence}], snapshot=at),
        lambda at: mail.ranking(sentence=sentence, snapshot=at),
        lambda at: mail.ranking(filter={"not": alike}, snapshot=at),
        lambda at: mail.explain("soup", within=alike, snapshot=at),
        lambda at: several.search(sentence=sentence, snapshot=at),
        lambda at: several.ranking(sentence=sentence, snapshot=at),
    ]:
        use(None), use(now)
        with pytest.raises(tideline.Conflict, match="would compare two models"):
            use(then)
    for words in (
        ["search", "mail", "--meaning", sentence],
        ["export", "mail", "--similar", sentence, "--at-least=0.1", "-o", "out.csv"],
    ):
        node.run(*words, f"--snapshot={now}")
        assert "would compare two models" in node.refuse(*words, f"--snapshot={then}")
    assert mail.search(vector=vector, snapshot=then).hits[0].id == "lunch"


def test_a_confined_key_takes_no_new_model(node, endpoint):  # noqa: F811
    cases = node.client().create_collection(
        "cases", model="words", attributes={"matter": "keyword"}, cluster_by="matter"
    )
    cases.upload([NEW[0] | {"matter": "a"}])
    key = node.new_key("paralegal", role="write", collections=["cases"], scopes=["a"])
    change(endpoint)
    Path("one.csv").write_text("id,matter\nnew,a\n")
    words = ["import", "cases", "one.csv", "--no-text", "--replace", "--reembed", f"--key={key}"]
    assert "no longer gives" in node.refuse(*words)
    assert "a key without scopes or a filter" in node.refuse(*words, "--new-model")
    with pytest.raises(tideline.Conflict, match="no longer gives"):
        cases.search(sentence="a meal to eat")


def test_a_search_of_several_collections_needs_the_model_of_each(node, endpoint):  # noqa: F811
    change(endpoint)
    node.client().create_collection("letters", model="words").upload(NEW)
    assert "that mail has" in node.refuse("search", "letters,mail", "--meaning", "a meal to eat")
    several = node.client().several(["letters", "mail"])
    for use in several.search, several.ranking:
        with pytest.raises(tideline.Conflict, match="that mail has"):
            use(sentence="a meal to eat")


def test_an_endpoint_that_limits_its_calls_still_serves(node, endpoint):  # noqa: F811
    mail = node.client(retry_for_s=0).collection("mail")
    mail.search(sentence="a meal to eat")
    endpoint.refusal_of_probes = lambda _: (429, {}, "too many")
    assert all(use(mail) is not None for use in USES.values())


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_lone_search_passes_a_limit_that_takes_no_two_calls_together(node, endpoint, is_restarted):  # noqa: F811
    """After a restart, no earlier answer can stand in for the probe's."""
    if is_restarted:
        node.stop(0)
        node.start(0)
        node.wait_until_ready()
    mail, taken = node.client(retry_for_s=0).collection("mail"), []

    def limit(_):
        return (not taken or time.monotonic() - taken[-1] < 0.1) and (429, {}, "too many")

    endpoint.refusal, endpoint.refusal_of_probes = lambda _: taken.append(time.monotonic()), limit
    assert mail.search(sentence="a meal to eat").hits[0].id == "lunch"


def test_a_restored_collection_refuses_another_model(node, endpoint):  # noqa: F811
    node.run("backup", "mail", "--archive=archive")
    node.client().drop_collection("mail")
    change(endpoint)
    node.run("restore", "mail", "--archive=archive")
    mail = node.client().collection("mail")
    with pytest.raises(tideline.Conflict, match="no longer gives"):
        mail.search(sentence="a meal to eat")
    mail.upload([{"id": id} for id in MAIL], replace=True, reembed=True, new_model=True)
    assert mail.search(sentence="a meal to eat").hits[0].id == "lunch"
