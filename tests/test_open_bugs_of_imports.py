"""Bugs that the cures for tracked changes and for purged families have left or made."""

import itertools

import pytest

from known_issues import KNOWN_ISSUE, promise
from test_import_keeps_tags import texts
from test_import_ordinary_files import Importer
from test_import_purged_families import first_form, purge


def plain_and(changed):
    return pytest.mark.parametrize("change", [None, pytest.param(changed, marks=KNOWN_ISSUE)])


def page(cluster, body):
    into = Importer(cluster)
    into.read("in.eml", f"From: a@x.com\nContent-Type: text/html\n\n<p>{body}</p>\n")
    return cluster.client().collection(into.name)


@plain_and("fee<sup>1</sup>")
@pytest.mark.parametrize("search", ["{word} NOT W/1 {before}", '"regards {word}"'])
def test_the_edge_of_a_repeated_passage_is_no_hit(cluster, change, search):
    words = [f"word{number}" for number in range(100)]
    cases = page(cluster, f"{' '.join(words)} {change or 'fee'} is due. Regards")
    searches = [search.format(before=before, word=word) for before, word in itertools.pairwise(words)]
    promise(not any(texts(cases, filter={"match": it}) for it in searches))


@plain_and("<del>cost</del><ins>price</ins>")
def test_a_replaced_word_is_near_all_that_it_is_near_on_the_page(cluster, change):
    between = "the terms of our supply agreement " * 16
    cases = page(cluster, f"{change or 'price'} {between} cartel {'filler ' * 200}")
    promise(texts(cases, filter={"match": "price W/100 cartel"}))


@plain_and("advice")
def test_records_of_numbered_families_are_sent_before_the_iterator_ends(cluster, change):
    cases, counts = first_form(cluster, "volume", "Family ID"), []
    if change:
        purge(cases, change)

    def records():
        yield from ({"id": f"B{n:05}", "family_id": f"F{n}", "text": "list"} for n in range(1, 20_001))
        counts.append(cluster.client().collection(cases.name).search(count=True).count)

    cases.upload(records())
    promise(counts[0] > 10_000)
