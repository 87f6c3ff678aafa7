"""Only a waiver that names what it waives counts, and only for one hand-over."""

import json
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import downloaded, search
from support import PROGRAM, Cluster, eventually
from test_console import visit  # noqa: F401
from test_console_reruns_and_waits import begin_export, rerun
from test_console_withholding import exported_ids, withhold
from test_disclose import Firm, all_bytes
from test_export_safety import collection_of, refusal
from test_marked_relatives import written
from test_sign_on import UNMARKED, mark

FIND = ["--scope=acme", "--match=annex"]


def volume(cluster, by="family", value="F-1", **kinds):
    """The message a has the attachment b, and c is alone."""
    records = [
        {by: value, "text": "advice draft"},
        {by: value, "text": "annex secretword"},
        {by: "F-2", "text": "list"},
    ]
    kinds = {"matter": "keyword", by: "keyword"} | (kinds or {"privileged": "boolean", "tags": "keywords"})
    return collection_of(cluster, kinds, *(it | {"matter": "acme"} for it in records), cluster_by="matter")


def purge(cases, *ids):
    cases.purge(list(ids))
    eventually("the erasure", lambda: not cases.describe()["erasing"])


def test_a_withholding_frees_a_family_only_if_it_names_the_mark_or_the_document(cluster):
    cases = volume(cluster)
    cases.write(patch=[{"id": "a", "set": {"privileged": True, "tags": ["hot"]}}])
    for flag in "--withhold=tags=hot", "--withhold=_id!=b", "--where=privileged!=true", "--withhold=_id=c":
        assert "relatives that are marked" in refusal(cluster, cases, *FIND, flag)
    for flag in "--withhold=privileged=true", "--withhold=_id=a":
        assert written(cluster, cases, *FIND, flag) == ["b"]


@pytest.mark.parametrize("match", ["annex AND NOT draft", "annex OR advice"])
def test_no_receipt_frees_a_family_for_a_package(cluster, match):
    cases = volume(cluster)
    firm = Firm(cluster, cases.name)
    receipts = firm.receipts([("search", {"filter": {"match": match}})])
    mark(cases, "a")
    for own in receipts, firm.reviewer().receipts([("search", {"text": "annex"})]):
        said = cluster.refuse(*firm.disclosing(own, "--accept")[1])
        assert "relatives that are marked" in said and "--withhold-families" not in said
    assert b"secretword" in all_bytes(firm.disclose(receipts, "--withhold=privileged=true"))


def test_the_consoles_withholding_says_that_it_frees_the_family_and_frees_none_for_later(visit, cluster):  # noqa: F811
    cases = volume(cluster)
    mark(cases, "a")
    page = visit(cluster, cases)
    page.click("#export")
    withhold(page)
    expect(page.locator("#export-warnings")).to_contain_text("relatives of 1 document marked privileged")
    expect(page.get_by_label("Export the rest of their families")).to_be_checked()
    assert exported_ids(page) == ["b", "c"]
    search(page, words='"annex"')
    begin_export(page)
    expect(page.locator("#search-error")).to_contain_text("a, a relative of a hit, is marked")


def test_the_export_of_a_rerun_stops_at_a_relative_that_its_filter_excludes(visit, cluster):  # noqa: F811
    cases = volume(cluster)
    mark(cases, "a")
    page = visit(cluster, cases)
    page.evaluate("location.hash += '&q=%22annex%22&is.privileged=no+or+not+set'")
    expect(page.locator("#count")).to_contain_text("1 document")
    rerun(page, downloaded(page, "#save-receipt", ".receipt.json"))
    begin_export(page)
    expect(page.locator("#search-error")).to_contain_text("a, a relative of a hit, is marked")


@pytest.mark.parametrize("by, family", [("family", "F-1"), ("parent_bates", "F-1"), ("volume", "a")])
@pytest.mark.parametrize("kinds", [{}, {"pages": "integer"}], ids=["with marks", "without"])
def test_a_purge_stops_its_own_family_and_no_other(cluster, by, family, kinds):
    cases = volume(cluster, by, family, **kinds)
    purge(cases, "a")
    assert "such as a" in refusal(cluster, cases, *FIND, f"--families={by}")
    assert "such as a" in refusal(cluster, cases, *FIND, f"--families={by}", "--unrelated=*")
    assert written(cluster, cases, *FIND, f"--families={by}", "--released=a") == ["b"]
    assert written(cluster, cases, "--scope=acme", "--match=list", f"--families={by}") == ["c"]
    receipts = list(map(json.loads, Path("out.jsonl.receipts.jsonl").read_text().splitlines()))
    package, command = Firm(cluster, cases.name).disclosing(receipts, "--accept")
    cluster.run(*command)
    assert b"secretword" not in all_bytes(package)


@pytest.mark.parametrize("by", ["prodbegattach", "beg_family", "attachbeg", "family_group"])
def test_the_usual_names_of_a_family_need_no_flag(cluster, by):
    cases = volume(cluster, by)
    mark(cases, "a")
    assert "relatives that are marked" in refusal(cluster, cases, *FIND)
    purge(cases, "a")
    assert "--released 'a'" in refusal(cluster, cases, *FIND)


@pytest.mark.parametrize("cluster_by", ["matter", None])
def test_a_purged_documents_family_outlasts_a_split_and_a_restore(cluster, cluster_by):
    records = [{"family": family, "matter": "acme", "text": "annex"} for family in ["F-1", "F-1", "F-2"]]
    kinds = {"matter": "keyword", "family": "keyword"}
    cases = collection_of(cluster, kinds, *records, cluster_by=cluster_by, shards=1)
    cluster.run("backup", cases.name, "--archive=archive")
    purge(cases, "a")
    cluster.run("collection", "split", cases.name, "2")
    assert "--released 'a'" in refusal(cluster, cases)
    cluster.run("backup", cases.name, "--archive=archive")
    cluster.client().drop_collection(cases.name)
    cluster.run("restore", cases.name, "--archive=archive")
    assert "--released 'a'" in refusal(cluster, cases)
    assert written(cluster, cases, "--where=family=F-2") == ["c"]


def test_a_wrong_name_gets_a_plain_answer(cluster):
    assert "one at a time" in cluster.refuse("export", "acme,bolt", "-o", "out.csv")
    assert "there is no absent" in cluster.refuse("verify", "absent", "--export=out.csv")


def test_a_purge_in_another_matter_stops_no_family_of_the_same_name(cluster):
    cases = volume(cluster, value="a")
    cases.write([{"id": "x", "matter": "bolt", "family": "a"}])
    purge(cases, "x")
    assert written(cluster, cases, *FIND) == ["b"]


def test_a_purge_that_left_no_trace_of_a_family_needs_the_users_word(visit, cluster):  # noqa: F811
    cases = volume(cluster, "volume")
    purge(cases, "a")
    assert "--unrelated 'a'" in refusal(cluster, cases, *FIND, "--families=volume")
    assert written(cluster, cases, *FIND, "--families=volume", "--unrelated=a") == ["b"]
    page = visit(cluster, cases)
    page.select_option("#families", "volume")
    search(page, words='"annex"')
    begin_export(page)
    expect(page.locator("#search-error")).to_contain_text("a, perhaps a relative of a hit, has gone")
    page.click("#export")
    page.get_by_label("Export their relatives").check()
    assert exported_ids(page) == ["b"]


def test_a_purge_by_the_previous_release_is_traced_by_its_id_or_needs_the_users_word(previous, tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
        named, numbered = volume(cluster, value="a"), volume(cluster)
        for cases in named, numbered:
            cases.write([{"id": "x", "matter": "bolt", "family": "F-2"}])
            purge(cases, "a", "x")
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        assert "--released 'a'" in refusal(cluster, named, *FIND, "--unrelated=*")
        assert written(cluster, named, "--scope=acme", "--match=list") == ["c"]
        assert "--unrelated 'a'" in refusal(cluster, numbered, *FIND)
        assert written(cluster, numbered, *FIND, "--unrelated=a") == ["b"]


def test_naming_a_purged_document_waives_no_other_warning_of_a_package(cluster):
    cases = volume(cluster)
    firm = Firm(cluster, cases.name)
    mark(cases, "a")
    purge(cases, "c")

    def disclosing(words):
        return firm.disclosing(
            firm.receipts([("search", {"text": words, "filter": {"or": []}})]), "--accept"
        )[1]

    assert "--unrelated" in cluster.refuse(*disclosing("lunch"))
    cluster.run(*disclosing("lunch"), "--unrelated=c")
    assert 'text of the withheld "a"' in cluster.refuse(*disclosing("advice draft"), "--unrelated=c")


def test_a_family_that_only_a_flag_names_counts_for_deleted_members_and_term_reports(cluster):
    cases = volume(cluster, "volume")
    firm = Firm(cluster, cases.name)
    mark(cases, "a")
    package = firm.disclose(firm.receipts([("terms", {"terms": ["list"], "families": "volume"})]))
    assert b"secretword" not in all_bytes(package)
    cases.write(delete=["a"])
    assert "such as a" in refusal(cluster, cases, *FIND, "--families=volume")


@pytest.mark.parametrize("by, scope", [("volume", "bolt"), ("parent_bates", "acme")])
def test_families_are_not_withheld_by_an_attribute_that_only_other_documents_have(cluster, by, scope):
    cases = volume(cluster, by, privileged="boolean", family="keyword")
    cases.write([{"id": "mail", "matter": scope, "family": "mail"}])
    mark(cases, "a")
    flags = [*FIND, "--withhold-families=privileged=true"]
    assert "Name theirs with --families" in refusal(cluster, cases, *flags)
    assert written(cluster, cases, *flags, f"--families={by}") == []


@pytest.mark.parametrize(
    "test", [{"eq": {"privileged": False}}, {"or": [{"eq": {"tags": "not privileged"}}]}, UNMARKED]
)
def test_receipts_that_test_privilege_anywhere_lie_beside_no_export(cluster, test):
    cases = volume(cluster)
    written(cluster, cases)
    flags = ["annex", "--filter", json.dumps(test)]
    assert "--receipts FILE" in refusal(cluster, cases, *flags)
    written(cluster, cases, *flags, "--receipts=ours.jsonl")
    assert not Path("out.jsonl.receipts.jsonl").exists()


def test_disclose_says_that_a_package_will_be_undecided(cluster):
    cases = volume(cluster)
    mark(cases, "a")
    flags = ["--withhold=privileged=true"]
    written(cluster, cases, "--scope=acme", "--match=advice OR list", "--families=family", *flags)
    flags += ["--accept", "--with-attributes=privileged"]
    child = cluster.spawn("disclose", "out.jsonl.receipts.jsonl", "-o", "package", *flags)
    assert "will say NOT VERIFIED of receipt 1: undecided" in child.communicate()[1] and child.returncode == 0


def test_waiving_a_redaction_hands_over_no_text_from_before_it(cluster):
    cases = volume(cluster, redacted="boolean")
    firm = Firm(cluster, cases.name)
    then, early = cases.describe()["snapshot"], firm.receipts([("search", {"text": "list"})])
    cases.write([{"id": "b", "text": "annex", "matter": "acme", "family": "F-1", "redacted": True}])
    waiver = "--not-privileged=redacted=true"
    assert written(cluster, cases, *FIND, waiver) == ["b"]
    assert "b has come under" in refusal(cluster, cases, *FIND, waiver, f"--snapshot={then}")
    for receipts in early, early + firm.receipts([("search", {"text": "list"})]):
        assert b"secretword" not in all_bytes(firm.disclose(receipts, waiver))


@pytest.mark.parametrize("name", ["terms.txt", "private", "absent/", "./out.dat", "out.dat.signed.jsonl"])
def test_an_export_changes_no_file_if_its_receipts_cannot_go_where_they_should(cluster, name):
    Path("private").mkdir()
    Path("terms.txt").write_text("annex")
    cluster.refuse("export", volume(cluster).name, "-o", "out.dat", "--receipts", name)
    assert sorted(it.name for it in Path().iterdir()) == ["private", "terms.txt"]
    assert Path("terms.txt").read_text() == "annex"
