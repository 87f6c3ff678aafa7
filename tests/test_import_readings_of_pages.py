"""A page with a tracked change or a footnote has just the phrases and distances of its readings."""

import itertools

import pytest

from test_import_keeps_tags import texts
from test_import_ordinary_files import Importer

CHANGES = pytest.mark.parametrize("change", ["fee", "fee<sup>1</sup>", "<del>cost</del><ins>fee</ins>"])


def page(cluster, body):
    into = Importer(cluster)
    into.read("in.eml", f"From: a@x.com\nContent-Type: text/html\n\n<p>{body}</p>\n")
    return cluster.client().collection(into.name)


@CHANGES
@pytest.mark.parametrize(
    "search",
    [
        "{word} NOT W/1 {before}",
        "{before} NOT W/1 {word}",
        '"regards {before}"',
        '"regards {word}"',
        "regards PRE/100 {before}",
    ],
)
def test_the_edge_of_a_repeated_passage_is_no_hit(cluster, change, search):
    above, below = ([f"{it}{number}" for number in range(100)] for it in ["above", "below"])
    cases = page(cluster, f"{' '.join(above)} {change} {' '.join(below)} Regards")
    pairs = [*itertools.pairwise(above), *itertools.pairwise(below)]
    assert not texts(
        cases, filter={"or": [{"match": search.format(before=it[0], word=it[1])} for it in pairs]}
    )


@CHANGES
@pytest.mark.parametrize("words", [96, 6000])
def test_a_replaced_word_is_near_all_that_it_is_near_on_the_page(cluster, change, words):
    cases = page(cluster, f"{change} {'agreement ' * words} cartel {'filler ' * 200}")
    assert texts(cases, filter={"match": f"fee W/{words + 1} cartel"})
    assert not texts(cases, filter={"match": f"fee PRE/{words} cartel"})
