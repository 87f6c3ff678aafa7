"""`export`, `disclose` and the console stop alike at a document whose relative is marked, and is no hit."""

import json
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import clear_the_coding, search
from test_console import visit  # noqa: F401
from test_console_withholding import exported_ids, withhold
from test_disclose import Firm
from test_export_safety import collection_of, refusal

FIND = ["--scope=acme", "--match=drive"]


@pytest.fixture
def mail(cluster):
    """Only the attachments b and d have the word. Their message a is marked, and c has another tag."""
    kinds = {"matter": "keyword", "family": "keyword", "tags": "keywords", "privileged": "boolean"}
    records = [
        {"family": "a", "tags": ["privileged"]},
        {"family": "a", "text": "drive secretword"},
        {"family": "c", "tags": ["hot"]},
        {"family": "c", "text": "drive"},
    ]
    return collection_of(cluster, kinds, *(it | {"matter": "acme"} for it in records), cluster_by="matter")


def written(cluster, mail, *flags):
    cluster.run("export", mail.name, *flags, "-o", "out.jsonl")
    return sorted(json.loads(line)["id"] for line in Path("out.jsonl").read_text().splitlines())


def test_the_command_stops_until_the_relative_is_withheld_or_waived(cluster, mail):
    assert "--withhold-families 'tags=privileged'" in refusal(cluster, mail, *FIND)
    assert "such as a" in refusal(cluster, mail, *FIND, "--where=tags!=privileged")
    assert written(cluster, mail, *FIND, "--withhold-families=tags=privileged") == ["d"]
    for flag in ("--withhold=tags=privileged", "--include-privileged", "--not-privileged=tags=privileged"):
        assert written(cluster, mail, *FIND, flag) == ["b", "d"]


def test_the_command_stops_at_a_relative_that_was_marked_since(cluster, mail):
    flags = [*FIND, "--withhold-families=tags=privileged", f"--snapshot={mail.describe()['snapshot']}"]
    mail.write(patch=[{"id": "c", "set": {"privileged": True}}])
    assert "such as c" in refusal(cluster, mail, *flags)
    assert written(cluster, mail, *flags, "--ignore-later-marks") == ["d"]


def test_a_package_stops_at_a_hit_whose_relative_is_marked(cluster, mail):
    firm = Firm(cluster, mail.name)
    receipts = firm.receipts([("search", {"filter": {"match": "drive"}})])
    command = firm.disclosing(receipts, "--accept", "--not-privileged=tags")[1]
    assert "relatives that are marked" in cluster.refuse(*command)
    cluster.run(*command, "--withhold=tags=privileged")


def test_the_console_withholds_the_family_of_a_mark_that_no_hit_has(visit, cluster, mail):  # noqa: F811
    mail.write([{"id": "e", "text": "drive", "matter": "acme", "privileged": True}])
    page = visit(cluster, mail)
    search(page, words='"drive"')
    page.click("#export")
    page.locator(".warning", has_text="1 document marked privileged").get_by_text("whole families").click()
    expect(page.locator("#export-dialog h2").first).to_have_text("Export 2 documents")
    clear_the_coding(page)
    page.click("#export-jsonl")
    expect(page.locator("#search-error")).to_contain_text("a, a relative of a hit, is marked")
    page.click("#export")
    withhold(page, "Withhold their whole families")
    expect(page.locator("#export-dialog h2").first).to_have_text("Export 1 document")
    assert exported_ids(page) == ["d"]
    page.click("#export")
    clear_the_coding(page)
    mail.write(patch=[{"id": "c", "set": {"tags": ["work product"]}}])
    page.click("#export-jsonl")
    expect(page.locator("#search-error")).to_contain_text("c, a relative of a hit, is now marked")


def test_a_ranked_export_that_withholds_has_no_receipts_beside_it(visit, cluster, mail):  # noqa: F811
    flags = ["drive", "--withhold-families=tags=privileged"]
    assert "--receipts FILE" in refusal(cluster, mail, *flags)
    assert written(cluster, mail, *flags, "--receipts=own.jsonl") == ["d"]
    assert not Path("out.jsonl.receipts.jsonl").exists()
    cluster.run("rerun", "own.jsonl")

    page, names = visit(cluster, mail), []
    page.on("download", lambda it: names.append(it.suggested_filename.split(".", 1)[1]))
    search(page, words="drive")
    page.click("#export")
    withhold(page, "Withhold their whole families")
    assert exported_ids(page) == ["d"]
    page.click("#export")
    page.get_by_label("Save such receipts").check()
    with page.expect_download(lambda it: "receipts" in it.suggested_filename):
        page.click("#export-csv")
    assert names == ["jsonl", "csv", "receipts.jsonl"]


def test_a_document_that_was_deleted_with_a_mark_and_written_again_is_disclosed(cluster, mail):
    mail.write(delete=["a"])
    mail.write([{"id": "a", "family": "a", "matter": "acme", "text": "cleanword"}])
    firm = Firm(cluster, mail.name)
    receipts = firm.receipts([("search", {"filter": {"match": "nothing"}})])
    flags = "--accept", "--not-privileged=tags"
    said = cluster.run(*firm.disclosing(receipts, *flags)[1])
    assert "Documents withheld: 1" in said and "deleted with a mark, such as a" in said
    assert "Documents withheld: 0" in cluster.run(*firm.disclosing(receipts, *flags, "--released=a")[1])
