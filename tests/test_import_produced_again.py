"""Long tracked changes, and families that are produced again."""

import pytest

from known_issues import KNOWN_ISSUE, promise
from test_exports_after_changes import attempt
from test_import_keeps_tags import texts
from test_import_ordinary_files import save
from test_import_purged_families import KEN, collection, purge
from test_import_readings_of_pages import page


@pytest.mark.parametrize("words", [20, 100], ids=["control", "long"])
@pytest.mark.parametrize(
    "markup",
    [
        "We agree to <del>{long} compete</del><ins>fix</ins> prices.",
        "We agree to <del>compete</del><ins>fix prices {long} now</ins> in Ohio.",
        "We agree to <del>compete {long} in Ohio</del><ins>fix</ins> prices.",
        "We agree to <ins>fix</ins><del>compete on {long} all</del> prices.",
    ],
)
def test_a_long_tracked_change_is_whole_in_each_reading(cluster, markup, words):
    cases = page(cluster, markup.format(long="fairly " * words))
    assert texts(cases, filter={"match": '"agree to fix prices"'})


@pytest.mark.parametrize(
    "columns",
    [["Family ID", "ParentID"], ["Family ID", "BegAttach"], pytest.param(["Family ID"], marks=KNOWN_ISSUE)],
    ids=str,
)
def test_a_purged_attachment_stays_out_of_a_family_that_keeps_its_name(cluster, columns):
    def produced(prefix):
        top = f"{prefix}001"
        lines = [",".join(["BegBates", *columns, "Message ID", "Text"])]
        for at, text in enumerate(["advice", "annex", "price"]):
            cells = {"Family ID": "F1", "ParentID": top * (at > 0), "BegAttach": top}
            lines.append(
                ",".join([f"{prefix}00{at + 1}", *map(cells.get, columns), "<m0@x>" * (at == 0), text])
            )
        return save(f"{prefix}.csv", "\n".join([*lines, ""]))

    cases = collection(cluster, produced("A"))
    purge(cases, "annex")
    attempt(cluster, "import", cases.name, produced("B"), *KEN)
    promise(not cases.search(filter={"match": "annex"}).hits)


@pytest.mark.parametrize("parent", ["A001", pytest.param("A004", marks=KNOWN_ISSUE)], ids=str)
def test_a_late_attachment_joins_the_family_of_a_purged_one(cluster, parent):
    head = "BegBates,BegAttach,ParentID,Message ID,Text\nA001,A001,,<m0@x>,advice\n"
    cases = collection(cluster, save("A.csv", f"{head}A002,A001,A001,,annex\n"))
    purge(cases, "annex")
    late = f"{head}A004,A001,A001,,archive\nA005,A001,{parent},,price\n"
    attempt(cluster, "import", cases.name, save("B.csv", late), "--set=custodian=lay")
    promise(cases.search(filter={"match": "price"}).hits)
