"""Vectors of two models never meet in a collection, although no endpoint gives the same bits twice."""

import time

import numpy as np
import pytest

import tideline
from test_meaning import MAIL, endpoint, node  # noqa: F401

NEW = [{"id": "new", "text": "The river is poisoned."}]
USES = {
    "search": lambda mail: mail.search(sentence="a meal to eat"),
    "load": lambda mail: mail.upload(NEW),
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
    mail.upload([{"id": id} for id in MAIL], replace=True, reembed=True)
    assert mail.search(sentence="a meal to eat").hits[0].id == "lunch"
    with pytest.raises(tideline.Conflict, match="that notes has"):
        client.collection("notes").search(sentence="a meal to eat")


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
    mail.upload([{"id": id} for id in MAIL], replace=True, reembed=True)
    assert mail.search(sentence="a meal to eat").hits[0].id == "lunch"
