"""What an export or a package hands over after purges, moves and redactions."""

import json
from pathlib import Path

import pytest

from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, TIMEOUT_S, Cluster
from test_disclose import Firm, all_bytes
from test_export_safety import refusal
from test_import_ordinary_files import Importer, save
from test_import_purged_mail import message
from test_import_removed_mail import LAY
from test_sign_on import mark
from test_waivers import FIND, purge, volume


def imported(cluster, content=None, *flags, file="lay.eml"):
    """The collection, and the ids of the message and its attachment."""
    into = Importer(cluster)
    ids = sorted(into.read(file, content or message("secret"), LAY, *flags))
    return cluster.client().collection(into.name), ids


def attempt(cluster, *words):
    """The command may refuse."""
    return cluster.spawn(*words).communicate(timeout=TIMEOUT_S)


def handed_over(cluster, cases, *flags):
    """The texts of an export by their ids, and none if it is refused."""
    Path("out.jsonl").unlink(missing_ok=True)
    attempt(cluster, "export", cases.name, *flags, "-o", "out.jsonl")
    lines = Path("out.jsonl").read_text().splitlines() if Path("out.jsonl").exists() else []
    return {it["id"]: it["text"] for it in map(json.loads, lines)}


@KNOWN_ISSUE
def test_a_purge_frees_no_thread_that_its_mark_had_withheld(cluster):
    cases, [advice] = imported(cluster, "From: a@x.com\nMessage-ID: <advice@x>\n\nThe secret\n")
    reply = "From: b@x.com\nMessage-ID: <reply@x>\nReferences: <advice@x>\n\nThanks\n> The secret\n"
    cluster.run("import", cases.name, save("reply.eml", reply), LAY)
    cases.add_attributes({"privileged": "boolean"})
    cases.write([{"id": "other", "privileged": True}])
    mark(cases, advice)
    flags = ["--match=thanks", "--families=thread", "--withhold-families=privileged=true"]
    assert not handed_over(cluster, cases, *flags)
    purge(cases, advice)
    promise(not (left := handed_over(cluster, cases, *flags)), left)


def numbered(cluster):
    """Families have numbers of their own. The privileged 2 belongs to 1, and 3 is alone in the family 2."""
    cases = cluster.client().create_collection(
        Importer(cluster).name, attributes={"family_id": "keyword", "privileged": "boolean"}
    )
    cases.write({"id": id, "family_id": family, "text": f"text{id}"} for id, family in ["11", "21", "32"])
    mark(cases, "2")
    purge(cases, "2")
    return cases


@KNOWN_ISSUE
def test_a_purge_by_the_previous_release_frees_no_family_because_another_has_its_number(previous, tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
        cases, control = numbered(cluster), numbered(cluster)
        control.write(patch=[{"id": "3", "set": {"family_id": "7"}}])
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        assert "--unrelated '2'" in refusal(cluster, control, "--match=text1")
        promise(not (left := handed_over(cluster, cases, "--match=text1")), left)


@KNOWN_ISSUE
def test_a_purge_stops_no_family_that_merely_has_its_number(cluster):
    cases = numbered(cluster)
    assert "--released '2'" in refusal(cluster, cases, "--match=text1")
    promise(list(handed_over(cluster, cases, "--match=text3")) == ["3"], "the family 2 is kept back")


@pytest.mark.parametrize(
    "is_flagged_first", [False, pytest.param(True, marks=KNOWN_ISSUE)], ids=["control", "flagged first"]
)
@pytest.mark.parametrize("command", ["export", "disclose"])
def test_waiving_a_redaction_hands_over_no_text_that_was_only_flagged_for_it(
    cluster, command, is_flagged_first
):
    cases, waiver = volume(cluster, redacted="boolean"), "--not-privileged=redacted=true"
    firm = Firm(cluster, cases.name)
    cases.write(patch=[{"id": "b", "set": {"redacted": is_flagged_first}}])
    then, receipts = cases.describe()["snapshot"], firm.receipts([("search", {"text": "list"})])
    cases.write([{"id": "b", "text": "annex", "matter": "acme", "family": "F-1", "redacted": True}])
    if command == "export":
        left = str(handed_over(cluster, cases, *FIND, waiver, f"--snapshot={then}")).encode()
    else:
        left = all_bytes(firm.disclose(receipts, waiver))
    promise(b"secretword" not in left, "the text from before the redaction has left")


@pytest.mark.parametrize(
    "is_marked_first", [True, pytest.param(False, marks=KNOWN_ISSUE)], ids=["control", "at once"]
)
@pytest.mark.parametrize("how", ["move", "slip sheet"])
def test_a_write_that_marks_a_message_and_takes_it_away_keeps_its_family_back(cluster, how, is_marked_first):
    cases = volume(cluster)
    if is_marked_first:
        mark(cases, "a")
    if how == "move":
        cases.upload([{"id": "a", "matter": "quarantine", "privileged": True}], replace=True, move=True)
    else:
        cases.write([{"id": "a", "matter": "acme", "text": "Withheld", "privileged": True}])
    promise(not (left := handed_over(cluster, cases, *FIND)), left)


@pytest.mark.parametrize(
    "text", ["Scanned advice", pytest.param("", marks=KNOWN_ISSUE)], ids=["control", "no text"]
)
def test_a_mark_that_was_taken_back_keeps_no_family_back_after_an_overlay(cluster, text):
    cases = volume(cluster, privileged="boolean", begbates="keyword")
    cases.write([{"id": "a", "matter": "acme", "family": "F-1", "text": text}])
    mark(cases, "a")
    cluster.run(
        "import", cases.name, save("overlay.csv", "id,matter,begbates\na,acme,P1\n"), "--replace", "--no-text"
    )
    cases.write(patch=[{"id": "a", "set": {"privileged": False}}])
    mark(cases, "c")
    left = handed_over(cluster, cases, "--scope=acme", "--withhold-families=privileged=true")
    promise(sorted(left) == ["a", "b"], left)


@pytest.mark.parametrize(
    "tag", ["Privileged", pytest.param("Privileged 2nd pass", marks=KNOWN_ISSUE)], ids=["control", "digit"]
)
def test_a_tag_of_privilege_in_thread_links_stops_an_export(cluster, tag):
    cases, [id] = imported(cluster, "From: a@x.com\nReferences: <a@x> <b@x>\n\nThe secret\n")
    cases.write(patch=[{"id": id, "add": {"thread_links": [tag]}}])
    promise(not (left := handed_over(cluster, cases)), left)


@pytest.mark.parametrize(
    "family", [{"family": "y"}, pytest.param({}, marks=KNOWN_ISSUE)], ids=["control", "loose files"]
)
def test_families_can_be_withheld_in_a_matter_that_has_none(cluster, family):
    cases = volume(cluster)
    cases.write([{"id": "x", "matter": "bolt", "privileged": True}, {"id": "y", "matter": "bolt"} | family])
    left = handed_over(cluster, cases, "--scope=bolt", "--withhold-families=privileged=true")
    promise(list(left) == ["y"], "the export was refused")
