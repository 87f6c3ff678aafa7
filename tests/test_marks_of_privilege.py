"""`export`, `disclose` and the console hand over no document whose marks the user has not decided on."""

from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

from browsing import downloaded
from support import Proxy
from test_console import visit  # noqa: F401
from test_disclose import Firm, all_bytes
from test_export_safety import collection_of, column, refusal
from test_import_again import new_key
from test_review import exported

#: Each is a name, a kind, a value, and the condition that finds it. No list of words would have them all.
IN_OTHER_WORDS = [
    ("tags", "keywords", ["legal"], "tags=legal"),
    ("Anwaltsgeheimnis", "boolean", True, "Anwaltsgeheimnis=true"),
    ("produce", "boolean", False, "produce=false"),
    ("no_prod", "boolean", True, "no_prod=true"),
    ("release", "keyword", "No", "release=No"),
    ("tier", "integer", 3, "tier=3"),
    ("notes", "text", "Counsel's advice, keep back", "notes~*"),
    ("logged", "date", "2001-12-07", "logged~*"),
    ("folder", "keyword", "Legal", "folder=Legal"),
    ("folder", "keyword", "Legal/Inbox", "folder=Legal/Inbox"),
    ("doc_type", "keywords", ["Email", "Advice"], "doc_type=Advice"),
]


def in_a_matter(cluster, name, kind, value):
    """Only b has the value."""
    records = [{"matter": "acme", "text": "lunch"}, {"matter": "acme", "text": "counselword", name: value}]
    return collection_of(cluster, {"matter": "keyword", name: kind}, *records, cluster_by="matter")


@pytest.mark.parametrize("name, kind, value, condition", IN_OTHER_WORDS)
def test_an_export_stops_at_a_value_that_only_the_user_understands(cluster, name, kind, value, condition):
    cases = in_a_matter(cluster, name, kind, value)
    said = refusal(cluster, cases)
    assert "(1 in all, such as b)" in said and condition in said and f"--not-privileged '{name}'" in said
    assert "such as b" in refusal(cluster, cases, f"--attributes={name}")
    assert "such as b" in refusal(cluster, cases, "--all-attributes", f"--omit={name}")
    assert exported(cluster, cases, "--withhold", condition) == "a"
    assert exported(cluster, cases, "--not-privileged", name) == "ab"

    before = [f"--snapshot={cases.describe()['snapshot']}", "--where=_id!=b"]
    cases.write([{"id": "a", "matter": "acme", name: value}])
    assert f"a has come under {condition}" in refusal(cluster, cases, *before)


@pytest.mark.parametrize("name, kind, value, condition", IN_OTHER_WORDS)
def test_disclose_stops_at_a_value_that_only_the_user_understands(cluster, name, kind, value, condition):
    firm = Firm(cluster, in_a_matter(cluster, name, kind, value).name)
    receipts = firm.receipts([("search", {"text": "lunch"})])
    output, words = firm.disclosing(receipts, "--accept", "--accept-contents")
    assert condition in cluster.refuse(*words) and not output.exists()
    cluster.run(*words, "--withhold", condition)
    assert b"counselword" not in all_bytes(output)
    output, words = firm.disclosing(receipts, "--accept", "--not-privileged", name)
    cluster.run(*words)
    assert b"counselword" in all_bytes(output)


@pytest.mark.parametrize("name, kind, value, _", IN_OTHER_WORDS)
def test_the_console_stops_at_a_value_that_only_the_user_understands(visit, cluster, name, kind, value, _):  # noqa: F811
    page = visit(cluster, in_a_matter(cluster, name, kind, value))
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text(f"b is marked with a value of {name}")
    page.click("#export")
    page.get_by_label(f"No such value of {name}").check()
    assert "counselword" in Path(downloaded(page, "#export-csv", ".csv")).read_text()
    page.click("#export")
    page.locator("#export-warnings").get_by_role("button", name="Withhold").click()
    expect(page.locator("#export-dialog h2").first).to_have_text("Export 1 document")
    assert "counselword" not in Path(downloaded(page, "#export-dat", ".dat")).read_text()


def test_the_console_stops_at_a_tag_that_is_new_since_the_user_judged_the_others(visit, cluster):  # noqa: F811
    cases = column(cluster, "tags", "keywords", ["hot"])
    page = visit(cluster, cases)
    page.click("#export")
    page.get_by_label("No such value of tags").check()
    cases.write(patch=[{"id": "a", "add": {"tags": ["legal"]}}])
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text("a is now marked with a value of tags")


def test_an_export_stops_at_an_unknown_mark_within_metadata(cluster, empty):
    empty.add_attributes({"folder": "keyword"})
    empty.write([{"id": "a", "text": "advice", "folder": "Legal"}])
    assert "folder" in cluster.refuse("export", empty.name, "-o", "out.csv")


def test_a_folder_that_mentions_privilege_stays_a_mark_and_a_family_is_none(cluster):
    assert "such as a" in refusal(
        cluster, column(cluster, "folder", "text", "Privileged"), "--not-privileged=folder"
    )
    assert (
        exported(cluster, column(cluster, "group", "keyword", "g7"), "--where=_id=a", "--families=group")
        == "a"
    )


def test_what_programs_file_a_document_under_stops_no_export(visit, cluster):  # noqa: F811
    filed = {"Folder": "\\Sent Items", "DocType": "E-Mail", "File Type": "Adobe Acrobat", "mime_type": "a/b"}
    filed |= {"Group Identifier": "ABC-1", "thread_group": "t7", "group": "acme", "subject": "Legal"}
    filed |= {
        "Folder Path": r"\Top of Personal Folders\Inbox",
        "Doc Type": "Microsoft Word",
        "Message Type": "IPM.Note",
    }
    filed |= {"Group Begin": "ABC-1", "Group Number": "g7"}
    cases = collection_of(cluster, dict.fromkeys(filed, "keyword"), filed, cluster_by="group")
    assert exported(cluster, cases) == "a"
    assert "Acrobat" in Path(downloaded(visit(cluster, cases), "#export-csv", ".csv")).read_text()


@pytest.mark.parametrize("name", ["PrivYN", "privassertion", "PRIVIND", "PrivAC", "PrivAtty"])
def test_any_name_with_priv_is_about_privilege(cluster, name):
    cases = column(cluster, name, "boolean", False, True)
    assert "marked as privileged (1 in all, such as b)" in refusal(cluster, cases, "--all-attributes")


def test_asking_for_one_mark_waives_no_other(cluster):
    kinds = {
        "family": "keyword",
        "tags": "keywords",
        "privilege_reviewed": "boolean",
        "privileged": "boolean",
    }
    cases = collection_of(
        cluster,
        kinds,
        {"family": "f", "text": "bid", "privilege_reviewed": True},
        {"family": "f", "privilege_reviewed": True, "privileged": True},
        {"tags": ["redact", "work product"]},
    )
    reviewed = "--where=privilege_reviewed=true"
    assert "--withhold 'privileged=true' leaves" in refusal(cluster, cases, reviewed)
    assert "such as b" in refusal(cluster, cases, reviewed, "--match=bid", "--families=family")
    assert "--withhold 'tags=work product' leaves" in refusal(cluster, cases, "--where=tags=redact")
    assert exported(cluster, cases, reviewed, "--withhold=privileged=true") == "a"

    before = [reviewed, "--match=bid", f"--snapshot={cases.describe()['snapshot']}"]
    cases.write(patch=[{"id": "a", "set": {"privileged": True}}])
    assert "a has come under a mark of privilege" in refusal(cluster, cases, *before)


@pytest.mark.parametrize("tag", ["privileged", "ExcludePrivileged"])
def test_saying_what_tags_are_waives_no_tag_that_mentions_privilege(cluster, tag):
    cases = column(cluster, "tags", "keywords", ["deprived"], [tag])
    assert "such as b" in refusal(cluster, cases, "--not-privileged=tags")
    assert exported(cluster, cases, "--not-privileged=tags~*") == "ab"


def test_withholding_one_value_of_a_boolean_says_what_the_other_means(cluster):
    cases = column(cluster, "counsel", "boolean", False, True)
    assert exported(cluster, cases, "--withhold=counsel=true") == "a"
    assert exported(cluster, cases, "--where=counsel!=true") == "a"


def test_a_value_that_a_condition_excludes_is_still_a_later_mark(cluster):
    cases = column(cluster, "counsel", "boolean", None, None)
    flags = ["--where=counsel!=true", f"--snapshot={cases.describe()['snapshot']}"]
    cases.write(patch=[{"id": "a", "set": {"counsel": False}}])
    assert exported(cluster, cases, *flags) == "ab"
    cases.write(patch=[{"id": "b", "set": {"counsel": True}}])
    assert "b has come under counsel=true" in refusal(cluster, cases, *flags)
    assert exported(cluster, cases, *flags, "--not-privileged=counsel") == "ab"


@pytest.mark.parametrize(
    "name, kind, value",
    [
        ("privilege", "keyword", "Yes - cover note is not privileged"),
        ("privilege", "keywords", ["Not work product but legal advice"]),
        ("privilege_basis", "text", "Advice of counsel, with non-privileged attachment"),
        ("redactions", "keyword", "Page 2 - the rest is not redacted"),
    ],
)
def test_a_denial_within_a_longer_value_does_not_clear_it(visit, cluster, name, kind, value):  # noqa: F811
    cases = in_a_matter(cluster, name, kind, value)
    assert "such as b" in refusal(cluster, cases)
    firm = Firm(cluster, cases.name)
    output, words = firm.disclosing(firm.receipts([("search", {"text": "lunch"})]), "--accept")
    (cluster.run if kind == "text" else cluster.refuse)(*words)
    assert not output.exists() or b"counselword" not in all_bytes(output)
    page = visit(cluster, cases)
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text("b is marked")


def test_waiving_a_longer_denial_waives_no_mark_beside_it(cluster):
    denials = ["Not Privileged.", "non-priv", "Do not withhold", "Not attorney-client; not work product"]
    cases = column(cluster, "privilege", "keyword", "Yes", "Reviewed - Not Privileged", *denials)
    said, waiver = refusal(cluster, cases), "privilege=Reviewed - Not Privileged"
    assert f"--not-privileged '{waiver}' says" in said
    assert "such as a" in refusal(cluster, cases, "--not-privileged", waiver)
    assert exported(cluster, cases, "--not-privileged", waiver, "--withhold=privilege=Yes") == "bcdef"
    assert exported(cluster, cases, "--not-privileged=privilege") == "abcdef"


def test_omitted_addresses_are_not_exported_as_they_were_written(cluster):
    record = {"bcc": ["bob@firm.com"], "bcc_as_written": "Bob Roe <bob@firm.com>"}
    cases = collection_of(cluster, {"bcc": "keywords", "bcc_as_written": "text"}, record)
    cluster.run("export", cases.name, "--all-attributes", "--omit=bcc", "-o", "out.csv")
    assert "bob@" not in Path("out.csv").read_text()


def test_a_sample_is_not_exported_if_one_of_it_is_hidden_between_two_pages(cluster):
    cases = column(cluster, "privileged", "boolean", *[False] * 8)
    third = cases.search(sort={"sample": "seed"}, k=3).hits[-1].id
    reviewer = Firm(cluster, cases.name).reviewer()

    http = SimpleNamespace(request=partial(cluster.http.request, headers=reviewer.headers))

    def hide(_, request, answer):
        if request.get("sort") and "after" not in request:
            cases.write(patch=[{"id": third, "set": {"privileged": True}}])
        return answer

    with Proxy(SimpleNamespace(http=http, urls=cluster.urls), hide) as proxy:
        flags = ["--sample=seed", "--limit=4", "--page-size=2", "--url", proxy.url]
        assert "hidden from this key meanwhile" in refusal(cluster, cases, *flags)


def test_families_are_not_withheld_by_a_key_that_cannot_see_the_marked_members(visit, cluster):  # noqa: F811
    kinds = {"family": "keyword", "privileged": "boolean", "matter": "keyword"}
    records = [{"family": "f", "privileged": True}, {"family": "f"}, {"family": "g"}]
    cases = collection_of(cluster, kinds, *(it | {"matter": "acme"} for it in records), cluster_by="matter")
    flags = ["--scope=acme", "--families=family", "--withhold-families=privileged=true"]
    assert exported(cluster, cases, *flags, new_key(cluster, scopes=["acme"])) == "c"
    for hidden in [{"_id": "a"}, {"privileged": True}]:
        key = new_key(cluster, filter={"not": {"eq": hidden}})
        assert "can hide a document from this key" in refusal(cluster, cases, *flags, key)
    page = visit(cluster, cases, key.split("=", 1)[1])
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&withhold_families=privileged")
    expect(page.locator("#chips")).to_contain_text("privileged")
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-csv")
    expect(page.locator("#search-error")).to_contain_text("can hide a document from you")
