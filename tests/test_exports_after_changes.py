"""What an export or a package hands over after purges, moves and redactions."""

import json
from pathlib import Path

import pytest

from known_issues import KNOWN_ISSUE, promise
from support import PROGRAM, TIMEOUT_S, Cluster
from test_disclose import Firm, all_bytes
from test_export_safety import collection_of, refusal
from test_import_ordinary_files import Importer, save
from test_import_purged_mail import message
from test_import_removed_mail import LAY
from test_sign_on import mark, send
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


def test_a_purge_by_the_previous_release_frees_no_family_because_another_has_its_number(previous, tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
        cases, control = numbered(cluster), numbered(cluster)
        control.write(patch=[{"id": "3", "set": {"family_id": "7"}}])
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        assert "--unrelated '2'" in refusal(cluster, control, "--match=text1")
        promise(not (left := handed_over(cluster, cases, "--match=text1")), left)


def test_a_purge_stops_no_family_that_merely_has_its_number(cluster):
    cases = numbered(cluster)
    assert "--released '2'" in refusal(cluster, cases, "--match=text1")
    promise(list(handed_over(cluster, cases, "--match=text3")) == ["3"], "the family 2 is kept back")


@pytest.mark.parametrize("is_flagged_first", [False, True], ids=["control", "flagged first"])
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


@pytest.mark.parametrize("is_marked_first", [True, False], ids=["control", "at once"])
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


@pytest.mark.parametrize("text", ["Scanned advice", ""], ids=["control", "no text"])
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
    "tag", ["Privileged", "Privileged 2nd pass", "Priv2", "AC-2", "priv_2026-01-10_1200"]
)
def test_a_tag_of_privilege_in_thread_links_stops_an_export(cluster, tag):
    cases, [id] = imported(cluster, "From: a@x.com\nReferences: <a@x> <b@x>\n\nThe secret\n")
    cases.write(patch=[{"id": id, "add": {"thread_links": [tag]}}])
    promise(not (left := handed_over(cluster, cases)), left)


@pytest.mark.parametrize("family", [{"family": "y"}, {}], ids=["control", "loose files"])
def test_families_can_be_withheld_in_a_matter_that_has_none(cluster, family):
    cases = volume(cluster)
    cases.write([{"id": "x", "matter": "bolt", "privileged": True}, {"id": "y", "matter": "bolt"} | family])
    left = handed_over(cluster, cases, "--scope=bolt", "--withhold-families=privileged=true")
    promise(list(left) == ["y"], "the export was refused")


def test_a_message_id_without_a_host_in_thread_links_is_no_tag(cluster):
    cases, [id] = imported(cluster, "From: a@x.com\nReferences: <a@x> <ac31f0927e6b4d58>\n\nLunch\n")
    assert cases.document(id).attributes["thread_links"] and list(handed_over(cluster, cases)) == [id]


@pytest.mark.parametrize(
    "values",
    [
        ["Yes", "Yes", "No"],
        *(pytest.param(it, marks=KNOWN_ISSUE) for it in [["VOL1", "VOL2"] * 100, ["VOL1"] * 3]),
    ],
    ids=["a coding", "large volumes", "a small volume"],
)
def test_loose_files_that_share_a_keyword_are_no_family(cluster, values):
    kinds = {"family": "keyword", "batch": "keyword", "privileged": "boolean"}
    cases = cluster.client().create_collection(Importer(cluster).name, attributes=kinds)
    cases.write({"id": f"d{at}", "batch": it, "privileged": at == 0} for at, it in enumerate(values))
    left = handed_over(cluster, cases, "--withhold-families=privileged=true", "--not-privileged=batch")
    promise(len(left) == len(values) - 1, "the export was refused")


@pytest.mark.parametrize(
    "values",
    [
        ["G1"] * 2 + ["G2"] * 200,
        ["G1"] * 2 + ["0"] * 2000,
        ["G1"] * 300,
        ["No"] * 10_000 + ["G1"] * 2,
    ],
    ids=["beside a large family", "beside a placeholder", "in a large family", "after many that say no"],
)
def test_no_attachment_leaves_because_many_documents_share_a_value(cluster, values):
    kinds = {"family": "keyword", "grp": "keyword", "privileged": "boolean"}
    cases, message = (
        cluster.client().create_collection(Importer(cluster).name, attributes=kinds),
        values.index("G1"),
    )
    cases.upload({"id": f"d{at:05}", "grp": it, "privileged": at == message} for at, it in enumerate(values))
    assert not handed_over(cluster, cases, "--withhold-families=privileged=true", "--not-privileged=grp")


def test_loose_files_of_one_custodian_are_no_family(cluster):
    kinds = dict.fromkeys(["family", "custodian", "begbates"], "keyword") | {"privileged": "boolean"}
    cases = collection_of(cluster, kinds, *({"custodian": "lay", "begbates": it} for it in ["P1", "P2"]))
    mark(cases, "a")
    assert list(handed_over(cluster, cases, "--withhold-families=privileged=true")) == ["b"]


def test_a_slip_sheet_without_text_frees_no_family_of_a_document_without_text(cluster):
    cases, blank = volume(cluster), {"id": "a", "matter": "acme", "family": "F-1"}
    cases.write([blank | {"privileged": True}])
    cases.write([blank])
    assert "--released 'a'" in refusal(cluster, cases, *FIND)


def test_a_purged_parent_stops_its_children_although_it_had_a_parent_itself(cluster):
    cases = cluster.client().create_collection(Importer(cluster).name, attributes={"parent_id": "keyword"})
    cases.write({"id": id, "parent_id": parent} for id, parent in ["21", "32"])
    purge(cases, "2")
    assert "--released '2'" in refusal(cluster, cases, "--families=parent_id")


def test_the_attachment_of_a_purged_message_does_not_trace_its_thread(cluster):
    cases, [advice, _] = imported(cluster)
    cluster.run("import", cases.name, save("other.eml", "From: b@x.com\nMessage-ID: <o@x>\n\nThanks\n"), LAY)
    purge(cases, advice)
    assert f"--unrelated '{advice}'" in refusal(cluster, cases, "--match=thanks", "--families=thread")
    assert len(handed_over(cluster, cases, "--match=thanks")) == 1


def test_a_redacted_text_stays_waived_after_an_overlay_but_not_after_a_second_redaction(cluster):
    cases, waiver = volume(cluster, redacted="boolean"), "--not-privileged=redacted=true"
    redacted = {"id": "b", "text": "annex secret", "matter": "acme", "family": "F-1", "redacted": True}
    flags = [*FIND, waiver, f"--snapshot={cases.write([redacted])}"]
    cases.write([redacted])
    assert list(handed_over(cluster, cases, *flags)) == ["b"]
    cases.write([redacted | {"text": "annex"}])
    assert "b has come under" in refusal(cluster, cases, *flags)


def test_the_family_of_a_message_that_was_marked_and_moved_at_once_can_be_withheld_or_released(cluster):
    cases = volume(cluster)
    cases.upload([{"id": "a", "matter": "quarantine", "privileged": True}], replace=True, move=True)
    assert list(handed_over(cluster, cases, "--scope=acme", "--withhold-families=privileged=true")) == ["c"]
    assert list(handed_over(cluster, cases, *FIND, "--released=a")) == ["b"]


def test_a_write_that_marks_a_message_and_moves_it_out_of_a_keys_scopes_keeps_its_family_back(cluster):
    cases = volume(cluster)
    key = cluster.new_key(cases.name, role="read", collections=[cases.name], scopes=["acme"])
    assert list(handed_over(cluster, cases, *FIND, f"--key={key}")) == ["b"]
    cases.upload([{"id": "a", "matter": "quarantine", "privileged": True}], replace=True, move=True)
    promise(not (left := handed_over(cluster, cases, *FIND, f"--key={key}")), left)


def test_a_key_is_told_nothing_of_the_marks_of_a_relative_that_has_left_its_scopes(cluster):
    said = []
    for is_marked in [False, True]:
        cases = volume(cluster)
        key = "--key=" + cluster.new_key(cases.name, role="read", collections=[cases.name], scopes=["acme"])
        cases.upload([{"id": "a", "matter": "bolt", "privileged": is_marked}], replace=True, move=True)
        said.append(refusal(cluster, cases, *FIND, key))
        assert list(handed_over(cluster, cases, *FIND, key, "--released=a")) == ["b"]
        withheld = ["--scope=acme", "--withhold-families=privileged=true", "--allow-absent-values"]
        assert list(handed_over(cluster, cases, *withheld, key)) == ["c"]
    assert said[0] == said[1] and "--released 'a'" in said[0]


@KNOWN_ISSUE
def test_a_purge_stops_no_family_with_its_number_if_it_lacked_a_message_id(cluster):
    cases = numbered(cluster)
    cases.add_attributes({"message_id": "keyword"})
    promise(list(handed_over(cluster, cases, "--match=text3")) == ["3"], "the family 2 is kept back")


def test_a_mark_reaches_no_family_through_an_attribute_in_not_families(cluster):
    def causes(**more):
        request = {"scope": "acme", "ids": ["b"]} | more
        answer = send(cluster, cluster.key, f"POST /v1/collections/{cases.name}/objections", request)
        return [it["cause"] for it in answer.json()["objections"]]

    cases = volume(cluster)
    mark(cases, "a")
    assert causes() == causes(not_families=["tags"]) == ["marked_relative"]
    assert causes(not_families=["family"]) == []
