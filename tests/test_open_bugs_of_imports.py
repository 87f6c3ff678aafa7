"""Bugs that the cures for tracked changes and for purged families have left or made."""

import pytest

from known_issues import KNOWN_ISSUE, promise
from test_import_keeps_tags import texts
from test_import_purged_families import first_form, purge
from test_import_readings_of_pages import page


def plain_and(changed):
    return pytest.mark.parametrize("change", [None, pytest.param(changed, marks=KNOWN_ISSUE)])


@plain_and("fee<sup>1</sup>")
def test_no_distance_reaches_from_one_reading_into_the_next(cluster, change):
    cases = page(cluster, f"Dear {'filler ' * 200} {change or 'fee'} is due. Regards")
    promise(not texts(cases, filter={"match": "regards W/150 dear"}))


@plain_and("fee<sup>1</sup>")
def test_a_page_of_megabytes_is_whole_in_each_reading(cluster, change):
    cases = page(cluster, f"cartel {'filler ' * 160_000} {change or 'fee'} {'filler ' * 20_000}")
    promise(texts(cases, filter={"match": "cartel W/170000 fee"}))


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
