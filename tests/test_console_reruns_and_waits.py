"""The export of a rerun, and what the reviewer can do while an export or Tag all waits for the node."""

import json
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import downloaded, search
from support import eventually
from test_console import ids, tag_all, visit  # noqa: F401
from test_console_acts_on_what_was_shown import families
from test_export_safety import collection_of
from test_sign_on import UNMARKED, mark


@pytest.fixture
def hundred(cluster):
    cases = collection_of(cluster, {"tags": "keywords"})
    cases.write([{"id": f"D{number}", "text": "price"} for number in range(100)])
    return cases


def rerun(page, file):
    page.set_input_files("#rerun", file)
    expect(page.locator("#basis")).to_contain_text("Rerun")


def ids_in(file):
    return [json.loads(line)["id"] for line in Path(file).read_text().splitlines()]


def begin_export(page):
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-jsonl")


def exported(page, action=begin_export):
    with page.expect_download(lambda it: "receipts" not in it.suggested_filename) as download:
        action(page)
    return ids_in(download.value.path())


def hold_next(page, route, action, having=""):
    held = []

    def hold(it):
        return held.append(it) if not held and having in it.request.post_data else it.continue_()

    page.route(f"**/{route}", hold)
    action(page)
    eventually("the request", lambda: page.wait_for_timeout(1) or held)
    return held[0]


@pytest.mark.parametrize("maker", ["console", "command"])
def test_the_export_of_a_rerun_stops_at_a_family_that_has_been_marked_since(visit, cluster, maker):  # noqa: F811
    cases, file = families(cluster, 3), "out.jsonl.receipts.jsonl"
    page = visit(cluster, cases)
    if maker == "console":
        page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&q=advice&withhold_families=privileged")
        expect(page.locator("#count")).to_contain_text("3 doc")
        file = downloaded(page, "#save-receipt", ".receipt.json")
    else:
        withheld = ["--families=family", "--withhold-families=privileged=true", "--withhold=withhold=true"]
        cases.write(patch=[{"id": f"M0{n}.1", "set": {"withhold": True}} for n in range(3)])
        cluster.run("export", cases.name, "--match=advice", *withheld, "-o", "out.jsonl")
    rerun(page, file)

    def begin(page):
        page.click("#export")
        if maker == "command":
            page.get_by_label("Export the rest of their families").check()
        page.click("#export-formats:not([inert]) #export-jsonl")

    assert exported(page, begin) == ["M00", "M01", "M02"]
    cases.write(patch=[{"id": "M01.1", "set": {"privileged": True}}])
    begin(page)
    expect(page.locator("#search-error")).to_contain_text("the family of M01 now has")


@pytest.mark.parametrize("pages", [slice(0, 3), slice(0, 1), slice(1, 3)], ids=str)
def test_the_rerun_of_a_sample_exports_what_its_receipts_cover(visit, cluster, hundred, pages):  # noqa: F811
    cluster.run("export", hundred.name, "--sample=check", "--limit=25", "--page-size=10", "-o", "out.jsonl")
    receipts = Path("out.jsonl.receipts.jsonl").read_text().splitlines()
    Path("some.jsonl").write_text("\n".join(receipts[pages]))
    page = visit(cluster, hundred)
    rerun(page, "some.jsonl")
    assert exported(page) == ids_in("out.jsonl")[10 * pages.start : 10 * pages.stop]


def test_an_export_outlasts_another_page_and_another_search(visit, cluster, hundred):  # noqa: F811
    page = visit(cluster, hundred)
    request = hold_next(page, "search", begin_export, having='"include":["text"]')
    page.click("#more")
    expect(page.locator(".hit")).to_have_count(100)
    page.fill("#words", "nothing")
    page.keyboard.press("Enter")
    expect(page.locator("#count")).to_have_text("No document matches")
    assert exported(page, lambda _: request.continue_()) == ids(hundred)


def begin_tagging(page):
    page.click("#tag-all")
    page.fill("#tag-value", "first")
    page.keyboard.press("Enter")


def test_cancel_stops_a_tag_all_that_has_not_sent_its_patch(visit, cluster, hundred):  # noqa: F811
    page = visit(cluster, hundred)
    search(page, words="price")
    count = hold_next(page, "search", begin_tagging, having='"match"')
    page.click("#tag-dialog .cancel")
    count.fulfill(response=count.fetch())
    tag_all(page, "second")
    assert hundred.document("D0").attributes == {"tags": ["second"]}


def test_a_tag_all_that_has_sent_its_patch_stays_open_for_the_outcome(visit, cluster, hundred):  # noqa: F811
    page = visit(cluster, hundred)
    patch = hold_next(page, "patch", begin_tagging)
    assert page.is_disabled("#tag-dialog .cancel")
    for _ in range(3):
        page.keyboard.press("Escape")
    patch.abort()
    expect(page.locator("#tag-dialog .error")).to_be_visible()
    page.click("#tag-dialog .cancel")
    expect(page.locator("#tag-dialog")).to_be_hidden()


def test_the_rerun_of_a_reviewers_search_exports_no_withheld_family(visit, cluster):  # noqa: F811
    cases = families(cluster, 3)
    page = visit(cluster, cases, cluster.new_key(cases.name, role="read", filter=UNMARKED))
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&q=advice&withhold_families=privileged")
    expect(page.locator("#count")).to_contain_text("3 doc")
    receipt = downloaded(page, "#save-receipt", ".receipt.json")
    page = visit(cluster, cases)
    rerun(page, receipt)
    assert exported(page) == ["M00", "M01", "M02"]
    mark(cases, "M01.1")
    page, files = visit(cluster, cases), []
    page.on("download", lambda it: files.append(it.suggested_filename))
    rerun(page, receipt)
    begin_export(page)
    eventually("the export's end", lambda: "Nothing was exported" in page.text_content("body") or files)
    assert files == [] and "the family of M01" in page.text_content("body")
