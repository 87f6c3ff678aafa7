"""A deleted or purged document still counts for its family, alike in `export`, `disclose` and the console."""

import json
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import clear_the_coding, search
from test_console import visit  # noqa: F401
from test_console_withholding import exported_ids, withhold
from test_disclose import Firm
from test_export_safety import collection_of, refusal
from test_marked_relatives import FIND, mail, written  # noqa: F401
from test_sign_on import UNMARKED, mark, send
from test_waivers import purge

KINDS = {"family": "keyword", "privileged": "boolean"}
FAMILIES = "--withhold-families=privileged=true"
REMOVALS = {
    "deleted": lambda it: it.write(delete=["a"]),
    "moved": lambda it: it.write([{"id": "a", "family": "a", "matter": "other"}]),
    "purged": lambda it: it.purge(["a"]),
}


def lines_beside_an_export(cluster, cases, file, *flags):
    """There are none if the export is refused."""
    cluster.spawn("export", cases.name, *flags, "-o", "out.jsonl").communicate()
    return [json.loads(line) for line in Path(file).read_text().splitlines()] if Path(file).exists() else []


@pytest.mark.parametrize("is_of_before", [False, True])
def test_an_export_withholds_the_family_of_a_message_that_was_deleted_with_its_mark(cluster, is_of_before):
    cases = collection_of(cluster, KINDS, {"family": "a"}, {"family": "a", "text": "drive"})
    flags = ["--match=drive", FAMILIES]
    flags += [f"--snapshot={cases.describe()['snapshot']}"] * is_of_before
    cases.write(patch=[{"id": "a", "set": {"privileged": True}}])
    cases.write(delete=["a"])
    assert [hit["id"] for hit in lines_beside_an_export(cluster, cases, "out.jsonl", *flags)] == []


@pytest.mark.parametrize("has_slip_sheet", [False, True])
@pytest.mark.parametrize("how", REMOVALS)
def test_the_commands_stop_until_its_family_is_withheld_or_released(cluster, mail, how, has_slip_sheet):  # noqa: F811
    mark(mail, "a")
    REMOVALS[how](mail)
    if has_slip_sheet:
        mail.write([{"id": "a", "family": "a", "matter": "acme", "text": "withheld"}])
    assert "such as a" in refusal(cluster, mail, *FIND)
    assert written(cluster, mail, *FIND, FAMILIES) == ["d"]
    assert written(cluster, mail, *FIND, "--withhold=family=a") == ["d"]
    for flag in "--released=a", "--released=*", "--include-privileged":
        assert written(cluster, mail, *FIND, flag) == ["b", "d"]

    firm = Firm(cluster, mail.name)
    receipts = firm.receipts([("search", {"filter": {"match": "drive"}})])
    command = firm.disclosing(receipts, "--accept", "--accept-contents", "--not-privileged=tags")[1]
    assert "purged, or deleted with a mark" in cluster.refuse(*command)
    cluster.run(*command, "--released=a")


def test_a_deleted_document_counts_as_it_would_if_it_were_still_there(cluster, mail):  # noqa: F811
    def outcomes():
        choices = ["--withhold=tags=privileged", "--not-privileged=tags=privileged"]
        choices = [[it] for it in choices] + [[choices[0], "--withhold-families=tags=hot"]]
        return [written(cluster, mail, *FIND, "--allow-absent-values", *it) for it in choices]

    before = outcomes()
    mail.write(delete=["a", "c"])
    assert outcomes() == before == [["b", "d"], ["b", "d"], ["b"]]
    assert "--withhold-families 'tags=privileged' --allow-absent-values" in refusal(cluster, mail, *FIND)
    assert written(cluster, mail, *FIND, "--withhold-families=tags=privileged", "--allow-absent-values") == [
        "d"
    ]


def test_a_mark_that_was_taken_back_or_made_later_need_not_count(cluster, mail):  # noqa: F811
    mail.write(patch=[{"id": "a", "unset": ["tags"]}])
    snapshot = mail.write(delete=["a"])
    mark(mail, "c")
    mail.write(delete=["c"])
    assert "such as c" in refusal(cluster, mail, *FIND, f"--snapshot={snapshot}")
    assert written(cluster, mail, *FIND, f"--snapshot={snapshot}", "--ignore-later-marks") == ["b", "d"]


def test_a_key_is_told_of_no_removed_document_that_is_hidden_from_it(cluster, mail):  # noqa: F811
    def found(key):
        request = {"scope": "acme", "ids": ["b", "d"], "waived": {"hidden_relatives": True}}
        answer = send(cluster, key, f"POST /v1/collections/{mail.name}/objections", request)
        return [(*it["holders"], it["ids"]) for it in answer.json()["objections"]]

    key = cluster.new_key(mail.name, role="read", filter=UNMARKED)
    mail.write(delete=["a"])
    assert found(key) == [("a", ["b"])]
    mail.write([{"id": "a", "matter": "acme", "privileged": True}])
    mail.purge(["c"])
    # The family is named after a, so both of its versions count.
    assert (found(key), found(cluster.key)) == ([], [("a", ["b"]), ("a", ["b"]), ("c", ["d"])])


@pytest.mark.parametrize("how", ["deleted", "purged"])
def test_the_console_stops_until_its_family_is_withheld(visit, cluster, mail, how):  # noqa: F811
    REMOVALS[how](mail)
    page = visit(cluster, mail)
    search(page, words='"drive"')
    page.click("#export")
    clear_the_coding(page)
    page.click("#export-jsonl")
    expect(page.locator("#search-error")).to_contain_text("a, a relative of a hit, has gone")
    page.click("#export")
    withhold(page, "Withhold their families")
    expect(page.locator("#export-dialog h2").first).to_have_text("Export 1 document")
    assert exported_ids(page) == ["d"]


def test_a_purged_document_counts_for_a_family_that_is_not_named_after_it(cluster):
    records = [{"family": "F-17", "privileged": True}, {"family": "F-17"}, {"family": "F-18"}]
    cases = collection_of(cluster, KINDS, *records)
    cases.purge(["a"])
    assert "such as a" in refusal(cluster, cases)
    assert written(cluster, cases, FAMILIES) == ["c"]
    assert written(cluster, cases, FAMILIES, "--released=a") == ["b", "c"]


def test_no_families_are_withheld_past_a_purge_that_left_no_trace_of_its_own(cluster):
    records = [{"volume": "F-17", "privileged": True}, {"volume": "F-17"}, {"volume": "F-18"}]
    cases = collection_of(cluster, {"volume": "keyword", "privileged": "boolean"}, *records)
    purge(cases, "a")
    flags = ["--families=volume", FAMILIES, "--allow-absent-values"]
    assert "--unrelated 'a'" in refusal(cluster, cases, *flags)
    assert written(cluster, cases, *flags, "--unrelated=a") == ["b", "c"]
