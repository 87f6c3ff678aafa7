"""What the user has kept out of the console's export stays out, and withholding brings nothing in."""

import json
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import clear_the_coding, downloaded, search, settled, shown
from test_console import visit  # noqa: F401
from test_console_reruns_and_waits import exported, rerun
from test_export_safety import collection_of
from test_sign_on import mark


def withhold(page, label="Withhold them"):
    page.get_by_role("button", name=label, exact=True).click()
    expect(page.locator("#chips")).to_contain_text("Withheld")
    settled(page)
    page.wait_for_selector("#export-formats:not([inert])")


def exported_ids(page):
    clear_the_coding(page)
    return exported(page, lambda it: it.click("#export-jsonl"))


def test_an_unticked_field_stays_out_after_withholding(visit, cluster):  # noqa: F811
    kinds = {"bcc": "keyword", "privileged": "boolean"}
    page = visit(
        cluster, collection_of(cluster, kinds, {"text": "x", "bcc": "secret@x"}, {"privileged": True})
    )
    page.click("#export")
    page.uncheck("#export-fields [value=bcc]")
    withhold(page)
    assert "secret@x" not in Path(downloaded(page, "#export-csv", ".csv")).read_text()


def test_a_withheld_value_that_a_colleague_adds_stops_the_export(visit, cluster):  # noqa: F811
    issues = {"text": "x", "tags": [f"issue-{n}" for n in range(10)]}
    cases = collection_of(cluster, {"tags": "keywords"}, {"tags": ["legal"]}, issues, {"text": "advice"})
    page = visit(cluster, cases)
    page.click("#export")
    withhold(page, "Withhold “legal”")
    page.click("#export-dialog .cancel")
    cases.write(patch=[{"id": "c", "add": {"tags": ["legal"]}}])
    page.click("#export")
    page.wait_for_selector("#export-formats:not([inert])")
    assert "legal" in page.text_content("#export-warnings")
    clear_the_coding(page)
    page.click("#export-csv")
    expect(page.locator("#search-error")).to_contain_text("c is now marked tags: legal")


def test_withholding_keeps_the_snapshot_that_the_user_named(visit, cluster):  # noqa: F811
    cases = collection_of(
        cluster, {"privileged": "boolean"}, {"text": "x"}, {"privileged": True}, {"text": "y"}
    )
    then = cases.describe()["snapshot"]
    cases.write([{"id": "z", "text": "unreviewed"}])
    mark(cases, "c")
    page = visit(cluster, cases)
    search(page, snapshot=then)
    page.click("#export")
    withhold(page)
    assert exported_ids(page) == ["a"]


def test_withholding_from_a_coded_sample_draws_no_other(visit, cluster):  # noqa: F811
    cases = collection_of(cluster, {"privileged": "boolean", "responsive": "boolean"}, {"text": "x"})
    cases.write({"id": f"D{n}", "text": "x", "privileged": n % 3 == 0} for n in range(100))
    page = visit(cluster, cases)
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&is.responsive=no+or+not+set&seed=s&size=20")
    expect(page.locator("#count")).to_contain_text("A sample of 20")
    first, *rest = (id for id in shown(page) if id == "a" or int(id[1:]) % 3)
    assert 3 < len(rest) < 19
    mark(cases, first)
    cases.write(patch=[{"id": id, "set": {"responsive": True}} for id in rest[:3]])
    page.click("#export")
    withhold(page)
    assert exported_ids(page) == rest
    cases.write([{"id": "new", "text": "lunch"}])
    search(page, words="lunch")
    assert shown(page) == ["new"]


def test_withholding_ignores_words_that_were_typed_and_not_searched_for(visit, cluster):  # noqa: F811
    documents = {"text": "price", "privileged": True}, {"text": "price"}, {"text": "lunch"}
    page = visit(cluster, collection_of(cluster, {"privileged": "boolean"}, *documents))
    search(page, words="price")
    page.fill("#words", "lunch")
    page.click("#export")
    withhold(page)
    assert exported_ids(page) == ["b"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md")
def test_withholding_brings_in_no_other_document_of_a_thread(visit, cluster):  # noqa: F811
    documents = {"thread": "1", "privileged": True}, {"thread": "1"}, {"thread": "2"}
    cases = collection_of(cluster, {"privileged": "boolean", "thread": "keyword"}, *documents)
    page, snapshot = visit(cluster, cases), cases.describe()["snapshot"]
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&snapshot={snapshot}&collapse=thread")
    expect(page.locator("#count")).to_contain_text("one for each")
    page.click("#export")
    withhold(page)
    assert exported_ids(page) == ["c"]


def test_a_link_to_the_earlier_search_shows_its_hits_after_a_rerun(visit, cluster):  # noqa: F811
    cases = collection_of(cluster, {}, {"text": "price"}, {"text": "lunch"})
    Path("receipt.json").write_text(json.dumps(cases.search(text="lunch").receipt))
    page = visit(cluster, cases)
    search(page, words="price")
    rerun(page, "receipt.json")
    page.click("nav a[href='#terms']")
    page.click("#search-link")
    expect(page.locator("#basis")).to_contain_text("Exact")
    assert shown(page) == ["a"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md")
def test_tag_all_shows_its_coding_after_withholding_from_a_sample(visit, cluster):  # noqa: F811
    kinds = {"privileged": "boolean", "tags": "keywords"}
    cases = collection_of(cluster, kinds, {"privileged": True}, {"text": "price"})
    page = visit(cluster, cases)
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&seed=s&size=2")
    page.reload()
    page.click("#export")
    withhold(page)
    page.click("#export-dialog .cancel")
    before = page.text_content("#basis").split()[-1]
    page.click("#tag-all")
    page.fill("#tag-value", "produce")
    page.keyboard.press("Enter")
    page.locator("#notice", has_text="coded").wait_for()
    assert page.text_content("#basis").split()[-1] != before or "snapshot" in page.text_content("#chips")
