"""A family that is written as a chain of parents is withheld as a whole."""

import json
import os
import shlex
import subprocess
import uuid
from pathlib import Path

import pytest

from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, Cluster, eventually
from test_disclose import all_bytes
from test_exports_after_changes import handed_over, refusal
from test_family_layouts import WITHHOLD, loaded
from test_import_ordinary_files import Importer, save
from test_import_purged_families import rows, volume
from test_sign_on import mark

FAMILY = {"X1": "", "X2": "X1", "X3": "X2", "X4": "X3", "X5": "X1", "X6": "X5"}
OTHERS = {"Y1": "", "Y2": "Y1", "Y3": "Y2", "Z1": ""}
BY_PARENTS = "--families=parentid"


@pytest.mark.parametrize("fate", ["marked", "deleted", "purged"])
@pytest.mark.parametrize("member", ["X1", "X2", "X4", "X6"])
def test_a_mark_reaches_across_attached_archives(cluster, member, fate):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    mark(cases, member)
    if fate == "deleted":
        cases.write(delete=[member])
    elif fate == "purged":
        cases.purge([member])
    assert sorted(handed_over(cluster, cases, WITHHOLD, BY_PARENTS)) == sorted(OTHERS)


def test_a_mark_reaches_across_a_deleted_archive(cluster):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    mark(cases, "X1")
    cases.write(delete=["X2"])
    assert sorted(handed_over(cluster, cases, WITHHOLD, BY_PARENTS)) == sorted(OTHERS)


def test_a_file_does_not_leave_without_a_word_on_its_purged_message(cluster):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    cases.purge(["X1"])
    assert "--released 'X1'" in refusal(cluster, cases, BY_PARENTS, "--withhold=parentid=X1")


@pytest.mark.parametrize("member", ["X1", "X4", "X6"])
def test_a_mark_reaches_across_a_purged_archive_that_is_released(cluster, member):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    cases.purge(["X2"])
    flags = [WITHHOLD, BY_PARENTS, "--released=X2"]
    assert len(handed_over(cluster, cases, *flags)) == len(FAMILY | OTHERS) - 1
    mark(cases, member)
    assert sorted(handed_over(cluster, cases, *flags)) == sorted(OTHERS)


@KNOWN_ISSUE
def test_a_mark_reaches_a_file_that_leaves_alone_across_a_released_archive(cluster):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    mark(cases, "X1")
    cases.purge(["X2"])
    promise(not handed_over(cluster, cases, WITHHOLD, BY_PARENTS, "--released=X2", "--where=parentid=X2"))


@pytest.mark.parametrize("none", ["", "ROOT"])
@pytest.mark.parametrize("top", ["X000", "letter", pytest.param("0", marks=KNOWN_ISSUE)])
def test_a_chain_needs_no_digit_in_its_ids(cluster, top, none):
    cases = loaded(cluster, "ParentID", {top: none, "zip": top, "memo": "zip", "Y1": none, "Y2": "Y1"})
    mark(cases, "memo")
    promise(sorted(handed_over(cluster, cases, WITHHOLD, BY_PARENTS)) == ["Y1", "Y2"])


def in_a_matter(cluster, cells):
    into, rows = Importer(cluster), "".join(f"{id},{it},word{id},a\n" for id, it in cells.items())
    into.read("in.csv", f"BegBates,ParentID,Text,Matter\n{rows}", "--cluster-by=matter")
    cases = cluster.client().collection(into.name)
    cases.add_attributes({"privileged": "boolean"})
    return cases


@pytest.mark.parametrize("none", ["", "0"])
def test_parents_tie_a_family_unasked_and_the_lack_of_one_does_not(cluster, none):
    cases = in_a_matter(cluster, {id: it or none for id, it in (FAMILY | OTHERS).items()})
    mark(cases, "X1")
    assert not handed_over(cluster, cases, "--where=privileged!=true")
    assert sorted(handed_over(cluster, cases, "--match=wordY* OR wordZ1")) == sorted(OTHERS)
    cluster.run("export", cases.name, "--scope=a", "--match=wordZ1", "-o", "hits.csv")
    for package, flags in [("plain", []), ("withholding", ["--withhold=_id=Y1"])]:
        cluster.run("disclose", "hits.csv.receipts.jsonl", "-o", package, "--accept", *flags)
        shown = all_bytes(Path(package)).lower()
        assert b"wordx3" not in shown and b"wordz1" in shown and (b"wordy3" in shown) == (not flags)


@pytest.mark.parametrize("flags", [[], ["--scope=a"]], ids=["all", "scope"])
def test_a_marked_file_that_is_moved_keeps_its_whole_chain_back(cluster, flags):
    cases = in_a_matter(cluster, FAMILY | OTHERS)
    mark(cases, "X4")
    cases.upload([{"id": "X4", "matter": "vault"}], replace=True, move=True)
    assert not handed_over(cluster, cases, WITHHOLD, BY_PARENTS, *flags).keys() & FAMILY


def test_a_mark_reaches_across_a_slip_sheet_without_a_parent(cluster):
    cases = loaded(cluster, "ParentID", FAMILY | OTHERS)
    mark(cases, "X1")
    cases.write([{"id": "X2", "text": "Container file"}])
    assert not handed_over(cluster, cases, WITHHOLD, BY_PARENTS).keys() & {"X3", "X4"}


LAYOUTS = {
    "ParentID": FAMILY | OTHERS,
    "BegAttach": {id: it and f"{id[0]}1" for id, it in (FAMILY | OTHERS).items()},
}


def found(cluster, cases, *flags):
    answer = json.loads(cluster.run("search", cases.name, "--json", "-k", "100", *flags))
    return sorted(hit["id"] for hit in answer["hits"])


def having(cases, name):
    return sorted(hit.id for hit in cases.ranking(filter={"eq": {name: True}}))


@pytest.mark.parametrize("member", ["X1", "X2", "X4"])
@pytest.mark.parametrize("column", LAYOUTS)
def test_families_adds_the_attachments_of_a_message_whose_own_cell_is_empty(cluster, column, member):
    cases = loaded(cluster, column, LAYOUTS[column])
    flags = [f"--where=_id={member}", f"--families={column.lower()}"]
    assert found(cluster, cases, *flags) == sorted(handed_over(cluster, cases, *flags)) == sorted(FAMILY)
    cluster.run("rerun", "out.jsonl.receipts.jsonl")
    cluster.run("patch", cases.name, *flags, "--set=privileged=true")
    assert having(cases, "privileged") == sorted(FAMILY)


@pytest.mark.parametrize("member", ["X1", "X4"])
@pytest.mark.parametrize("column", LAYOUTS)
def test_a_patch_and_a_search_pass_over_a_withheld_family(cluster, column, member):
    cases = loaded(cluster, column, LAYOUTS[column])
    cases.add_attributes({"produce": "boolean"})
    mark(cases, member)
    flags = ["--match=advice OR annex OR list", f"--families={column.lower()}", WITHHOLD]
    cluster.run("patch", cases.name, *flags, "--set=produce=true")
    assert found(cluster, cases, *flags) == having(cases, "produce") == sorted(OTHERS)


@pytest.mark.parametrize("column", LAYOUTS)
def test_a_privileged_parent_that_is_added_stops_an_export(cluster, column):
    cases = loaded(cluster, column, LAYOUTS[column])
    mark(cases, "X1")
    flags = ["--where=_id=X4", f"--families={column.lower()}"]
    assert "--withhold" in refusal(cluster, cases, *flags)
    assert sorted(handed_over(cluster, cases, *flags, "--withhold=privileged=true")) == sorted(FAMILY)[1:]
    assert not handed_over(cluster, cases, *flags, WITHHOLD)


@pytest.mark.parametrize("column", LAYOUTS)
def test_the_command_for_terms_counts_no_part_of_a_family(cluster, column):
    cases = loaded(cluster, column, LAYOUTS[column])
    words = ["terms", cases.name, save("terms.txt", "advice\n"), f"--families={column.lower()}"]
    assert "tideline search --match TERM" in cluster.refuse(*words)
    assert found(cluster, cases, "--match=advice", words[-1]) == sorted(FAMILY)
    cluster.run(*words, "--where=_id=Z1")


def test_no_search_of_several_collections_has_part_of_a_family(cluster):
    names = ",".join(loaded(cluster, "ParentID", FAMILY | OTHERS).name for _ in range(2))
    assert "one at a time" in cluster.refuse("search", names, "--match=advice", BY_PARENTS)
    cluster.run("search", names, "--match=list", BY_PARENTS)


@KNOWN_ISSUE
def test_a_term_report_of_the_api_counts_the_attachments_of_a_message_whose_own_cell_is_empty(cluster):
    cases = loaded(cluster, "BegAttach", {"X1": "", "X2": "X1", "Y1": ""})
    promise(cases.terms(["advice"], families="begattach").total.hits_with_families == 2)


def follow(cluster, message, choice):
    [line] = [it for it in message.splitlines() if choice in it]
    cluster.run(*shlex.split(line.split(": tideline ")[1].split(", with")[0].replace("=ID", "=Y1")))


@pytest.mark.parametrize("none", ["0", "0000"])
@pytest.mark.parametrize("column", LAYOUTS)
def test_a_zero_makes_no_family_of_loose_files(cluster, column, none):
    cases = loaded(cluster, column, {"Y1": none, "X1": none, "X2": "X1", "Y2": none})
    by = f"--families={column.lower()}"
    cluster.refuse("search", cases.name, "--where=_id=X2", by)
    cluster.refuse("patch", cases.name, "--match=advice", by, "--set=privileged=true")
    cluster.refuse("terms", cases.name, save("terms.txt", "advice\n"), by)
    follow(cluster, refusal(cluster, cases, "--match=advice", by), "no family")
    assert list(handed_over(cluster, cases, "--match=advice", by)) == ["Y1"]
    assert sorted(handed_over(cluster, cases, "--where=_id=X2", by)) == ["X1", "X2"]


@pytest.mark.parametrize(("choice", "free"), [("no family", ["X1", "X2", "Y2"]), ("are one", ["X1", "X2"])])
def test_only_the_user_says_whether_a_mark_withholds_all_with_a_zero(cluster, choice, free):
    cases = loaded(cluster, "BegAttach", {"Y1": "0", "X1": "X1", "X2": "X1", "Y2": "0"})
    mark(cases, "Y1")
    follow(cluster, refusal(cluster, cases, WITHHOLD), choice)
    assert sorted(handed_over(cluster, cases, WITHHOLD)) == free


def test_a_message_whose_id_is_zero_has_a_family(cluster):
    cases = loaded(cluster, "BegAttach", {"0": "0", "1": "0", "2": "2"})
    assert found(cluster, cases, "--match=advice", "--families=begattach") == ["0", "1"]


@pytest.mark.parametrize(
    "none",
    ["-1", str(uuid.UUID(int=0)), "Not Applicable", "Loose", pytest.param("00000000", marks=KNOWN_ISSUE)],
)
def test_one_mark_stops_no_export_of_a_stranger_without_a_parent(cluster, none):
    cases = loaded(cluster, "ParentID", {"X1": none, "X2": "X1", "Y1": none, "Y2": "Y1", "Z1": none})
    mark(cases, "X1")
    promise(list(handed_over(cluster, cases, "--match=list")) == ["Z1"])


def test_parents_tie_a_family_beside_imported_mail(cluster):
    cases = loaded(cluster, "ParentID", {"X1": "", "X2": "X1", "Y1": ""})
    cluster.run("import", cases.name, save("a.eml", "From: a@x.com\n\nLunch?\n"), "--create")
    mark(cases, "X1")
    assert "relatives that are marked" in refusal(cluster, cases, "--where=privileged!=true")


@pytest.mark.parametrize("corrected", ["Z1", ""])
def test_a_parent_that_an_overlay_has_corrected_withholds_nothing(cluster, corrected):
    cases = loaded(cluster, "ParentID", {"X1": "", "X2": "X1", "Y1": "X1", "Y2": "Y1", "Z1": ""})
    overlay = save("overlay.csv", f"BegBates,ParentID\nY1,{corrected}\n")
    cluster.run("import", cases.name, overlay, "--replace", "--no-text")
    mark(cases, "X1")
    assert sorted(handed_over(cluster, cases, WITHHOLD, BY_PARENTS)) == ["Y1", "Y2", "Z1"]


def test_a_family_is_patched_by_a_parents_id_that_its_message_has_too(cluster):
    cases = loaded(cluster, "ParentID", {"X1": "X1", "X2": "X1", "X3": "X1", "Y1": "Y1"})
    cluster.run("patch", cases.name, "--where=_id=X2", BY_PARENTS, "--set=privileged=true")
    assert having(cases, "privileged") == ["X1", "X2", "X3"]


@pytest.mark.parametrize("layout", ["BegAttach", pytest.param("ParentID", marks=KNOWN_ISSUE)])
def test_the_message_of_an_attachment_that_0_9_purged_does_not_leave_without_a_word(
    tmp_path, previous, layout
):
    with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
        words = [previous, "import", "cases", volume("in.csv", layout, rows("A", layout)), "--create"]
        subprocess.run(words, env=os.environ | cluster.env, check=True)
        cases = cluster.client().collection("cases")
        cases.purge(["A002", "A003"])
        eventually("the erasure", lambda: not cases.describe()["erasing"])
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        eventually("the upgrade", lambda: "version 7" not in cluster.run("status").splitlines()[0])
        assert handed_over(cluster, cases, "--where=_id=A001", "--unrelated=A002,A003")
        promise(not handed_over(cluster, cases, "--where=_id=A001", f"--families={layout.lower()}"))
