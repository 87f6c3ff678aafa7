"""A load undoes no clawback or redaction of a subject or a file's name, however its column is spelt."""

from contextlib import suppress

import pytest

import tideline
from known_issues import KNOWN_ISSUE, promise
from test_exports_after_changes import attempt
from test_import_ordinary_files import Importer


@pytest.mark.parametrize(
    "column",
    [
        "Subject",
        "File Name",
        "Email Subject",
        "EmailSubject",
        "FileName",
        "Title",
        "Email From",
        "Unified Title",
        "Subject/Title",
        "Attachment Name",
        "File Path",
        "Authors",
    ],
)
@pytest.mark.parametrize("is_purged", [False, True], ids=["redaction", "slip sheet"])
def test_a_volume_without_its_texts_brings_no_subject_back(cluster, column, is_purged):
    assert stays_withheld(cluster, column, is_purged)


@KNOWN_ISSUE
@pytest.mark.parametrize("is_purged", [False, True], ids=["redaction", "slip sheet"])
def test_a_volume_undoes_no_clawback_in_a_column_of_an_unknown_name(cluster, is_purged):
    promise(stays_withheld(cluster, "Betreff", is_purged))


def stays_withheld(cluster, column, is_purged):
    into = Importer(cluster)
    into.read("VOL001.csv", f"BegBates,{column},Text\nX1,secret,The advice\nX2,list,A list\n")
    cases = cluster.client().collection(into.name)
    [name] = cases.describe()["attributes"]
    if is_purged:
        cases.purge(["X1"])
    cases.write([{"id": "X1", "text": "Withheld", name: "Withheld"}])
    attempt(cluster, "import", cases.name, "VOL001.csv", "--replace", "--no-text", "--ignore=Text")
    return cases.document("X1").attributes == {name: "Withheld"}


def test_an_overlay_of_vectors_gives_no_slip_sheet_the_purged_one(cluster):
    cases = cluster.client().create_collection("slip-sheets", dimensions=2)
    cases.upload([{"id": "X1", "text": "The advice", "vector": [1, 0]}])
    cases.purge(["X1"])
    cases.write([{"id": "X1", "text": "Withheld"}])
    assert cases.upload([{"id": "X1", "vector": [1, 0]}], replace=True).removed == 1
    assert cases.document("X1").vector is None
    cases.upload([{"id": "X1", "vector": [0, 1]}], replace=True, bring_back=["purged"])
    assert list(cases.document("X1").vector) == [0, 1]


def test_the_refusal_says_how_a_wrong_overlay_is_taken_back(cluster):
    into = Importer(cluster)
    into.read("VOL001.csv", "BegBates,Author,Text\nX1,right,A list\n")
    into.read("overlay.csv", "BegBates,Author\nX1,wrong\n", "--replace", "--no-text")
    said = cluster.refuse("import", into.name, "VOL001.csv", "--replace")
    assert "differs in attributes.author" in said and "--override with that attribute" in said
    assert into.read("VOL001.csv", None, "--replace", "--override=author")["X1"]["author"] == "right"


@pytest.mark.parametrize("to", [["counsel", "a"], ["A", "Counsel"], ["counsel"], ["a", "b", "counsel"]])
def test_a_redacted_recipient_stays_out_in_any_order_and_case(cluster, to):
    attributes = {"to": "keywords", "from": "keyword"}
    cases = cluster.client().create_collection(Importer(cluster).name, attributes=attributes)
    cases.upload([{"id": "X1", "text": "The advice", "to": ["a", "counsel"], "from": "lay"}])
    cases.upload([{"id": "X1", "text": "Redacted", "to": ["a"], "from": "redacted"}], replace=True)
    for name, value in ("to", to), ("from", "Lay"):
        with pytest.raises(tideline.NotAllUploaded, match=f"attributes.{name}"):
            cases.upload([{"id": "X1", name: value}], replace=True)
    cases.upload([{"id": "X1", "to": ["b", "A"]}], replace=True)
    assert cases.document("X1").attributes == {"to": ["b", "A"], "from": "redacted"}


@pytest.mark.parametrize("more", [[], pytest.param(["new"], marks=KNOWN_ISSUE)], ids=["reordered", "longer"])
def test_a_recipient_who_is_redacted_from_a_long_list_stays_out(cluster, more):
    cases = cluster.client().create_collection(Importer(cluster).name, attributes={"to": "keywords"})
    staff = [f"staff-{n}" for n in range(200)]
    cases.upload([{"id": "X1", "to": [*staff, "counsel"]}])
    cases.upload([{"id": "X1", "to": staff}], replace=True)
    with suppress(tideline.NotAllUploaded):
        cases.upload([{"id": "X1", "to": ["Counsel", *staff, *more]}], replace=True)
    promise(cases.document("X1").attributes["to"] == staff)
