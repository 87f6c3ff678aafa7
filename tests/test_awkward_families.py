"""What `--families` and `--withhold-families` add and keep back in awkward load files."""

import json
import uuid
from pathlib import Path

import pytest

from known_issues import KNOWN_ISSUE, promise
from test_disclose import all_bytes
from test_exports_after_changes import attempt, handed_over
from test_family_layouts import WITHHOLD, loaded
from test_import_ordinary_files import Importer, save
from test_nested_parents import in_a_matter
from test_sign_on import mark

BY_PARENTS = "--families=parentid"


def found(cluster, name, *flags):
    answer = json.loads(cluster.run("search", name, "--json", "-k", "100", *flags))
    return sorted(hit["id"] for hit in answer["hits"])


def having(cases, name):
    return sorted(hit.id for hit in cases.ranking(filter={"eq": {name: True}}))


@pytest.mark.parametrize("command", ["export", "patch"])
@pytest.mark.parametrize(
    "none",
    ["", "0", str(uuid.UUID(int=0)), "Not Applicable", "Loose", "NONE", "Parent", "Standalone", "#N/A"],
)
def test_a_word_for_no_parent_brings_in_no_stranger(cluster, none, command):
    cases = loaded(cluster, "ParentID", {"X1": none, "X2": "X1", "Y1": none, "Y2": "Y1", "Z1": none})
    flags = ["--where=_id=X2", BY_PARENTS]
    if command == "export":
        assert set(handed_over(cluster, cases, *flags)) <= {"X1", "X2"}
    else:
        attempt(cluster, "patch", cases.name, *flags, "--set=privileged=true")
        assert set(having(cases, "privileged")) <= {"X1", "X2"}


@pytest.mark.parametrize("command", ["search", "patch"])
@pytest.mark.parametrize("flags", [[BY_PARENTS], []], ids=["control", "unasked"])
def test_parents_withhold_a_family_beside_imported_mail(cluster, flags, command):
    cases = loaded(cluster, "ParentID", {"X1": "", "X2": "X1", "Y1": ""})
    cluster.run("import", cases.name, save("a.eml", "From: a@x.com\n\nLunch?\n"), "--create")
    cases.add_attributes({"produce": "boolean"})
    mark(cases, "X1")
    if command == "search":
        assert not found(cluster, cases.name, "--match=annex", WITHHOLD, *flags)
    else:
        attempt(cluster, "patch", cases.name, "--match=annex", WITHHOLD, *flags, "--set=produce=true")
        assert not having(cases, "produce")


def test_the_receipts_of_a_widened_export_rerun_and_verify(cluster):
    cases = in_a_matter(cluster, {"X1": "", "X2": "X1", "X3": "X2", "Y1": "", "Y2": "Y1", "Z1": ""})
    mark(cases, "Y1")
    flags = ["--scope=a", "--match=wordX3 OR wordY2", BY_PARENTS, WITHHOLD, "--page-size=1"]
    assert sorted(handed_over(cluster, cases, *flags)) == ["X1", "X2", "X3"]
    cases.write([{"id": "X4", "text": "late", "parentid": "X1", "matter": "a"}])
    cluster.run("rerun", "out.jsonl.receipts.jsonl")
    cluster.run("backup", cases.name, "--archive", "archive")
    save("signers.json", cluster.run("signers"))
    cluster.run("verify", "out.jsonl.receipts.jsonl", "--archive=archive", "--signers=signers.json")


@pytest.mark.parametrize("late", [None, {}, {"parentid": "X1"}], ids=["control", "stranger", "attachment"])
@pytest.mark.parametrize("flags", [[], [BY_PARENTS]], ids=["plain", "families"])
@pytest.mark.parametrize("withheld", [[], ["--withhold=privileged=true"]], ids=["all", "withhold"])
def test_a_package_is_made_after_a_later_import(cluster, flags, late, withheld):
    cases = in_a_matter(cluster, {"X1": "", "X2": "X1", "X3": "X2", "Y1": "", "Y2": "Y1", "Z1": ""})
    mark(cases, "Y1")
    assert handed_over(cluster, cases, "--scope=a", "--match=wordX3", *flags)
    if late is not None:
        cases.write([{"id": "X4", "text": "late", "matter": "a"} | late])
    cluster.run("disclose", "out.jsonl.receipts.jsonl", "-o", "package", "--accept", *withheld)
    assert b"wordy1" not in all_bytes(Path("package")).lower()
    save("signers.json", cluster.run("signers"))
    check = cluster.spawn("verify", "package", "--signers=signers.json")
    assert "VERIFIED OVER" in "".join(check.communicate()) and check.returncode == 4


@pytest.mark.parametrize("loose", ["9", pytest.param("2", marks=KNOWN_ISSUE)], ids=str)
def test_a_loose_file_heads_no_family_whose_message_has_its_own_value(cluster, loose):
    rows = f"DocID,BegBates,BegAttach,Text\n{loose},1,,stranger\n3,2,2,advice\n4,3,2,annex\n"
    name = Importer(cluster).name
    cluster.run("import", name, save("in.csv", rows), "--create", "--id-field=DocID")
    cases = cluster.client().collection(name)
    promise(sorted(handed_over(cluster, cases, "--match=advice", "--families=begattach")) == ["3", "4"])


@pytest.mark.parametrize("none", ["", pytest.param("0", marks=KNOWN_ISSUE)], ids=str)
def test_an_old_snapshot_is_exported_again_once_its_zeros_are_cleared(cluster, none):
    cases = loaded(cluster, "BegAttach", {"Y1": none, "X1": "X1", "X2": "X1", "Y2": none})
    mark(cases, "Y1")
    then = cases.search().snapshot
    attempt(cluster, "patch", cases.name, "--where=begattach=0", "--unset=begattach")
    promise({"X1", "X2"} <= handed_over(cluster, cases, WITHHOLD, f"--snapshot={then}").keys())


@pytest.mark.parametrize("none", ["", pytest.param("0", marks=KNOWN_ISSUE)], ids=str)
def test_a_deleted_loose_file_withholds_no_other_once_the_zeros_are_cleared(cluster, none):
    cases = loaded(cluster, "BegAttach", {"Y1": none, "X1": "X1", "X2": "X1", "Y2": none, "Y3": none})
    mark(cases, "Y1")
    mark(cases, "X2")
    cases.write(delete=["Y1"])
    attempt(cluster, "patch", cases.name, "--where=begattach=0", "--unset=begattach")
    promise(sorted(handed_over(cluster, cases, WITHHOLD)) == ["Y2", "Y3"])
