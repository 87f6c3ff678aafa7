"""A change is unsaved until it is confirmed, a key keeps its meaning, and the form describes its hits."""

import contextlib
import json
import os
import signal
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import clear_the_coding, control, search, settled, shown
from test_console import ids, tag_all, visit  # noqa: F401
from test_console_reruns_and_waits import rerun
from test_export_safety import collection_of, column

PANEL = "#coding:not([inert]) [aria-pressed]"


@contextlib.contextmanager
def paused(cluster):
    os.kill(cluster.nodes[0]["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(cluster.nodes[0]["pid"], signal.SIGCONT)


def asks_before_leaving(page):
    return not page.evaluate("dispatchEvent(new Event('beforeunload', {cancelable: true}))")


def tagged(cases, tag):
    return ids(cases, filter={"eq": {"tags": tag}})


def number_keys(page):
    page.wait_for_selector(PANEL)
    return {it.get_attribute("data-key"): it.text_content() for it in page.locator("[data-key]").all()}


def test_a_hung_node_shows_as_such_and_leaves_changes_unsaved(visit, own_cluster):  # noqa: F811
    cases = column(own_cluster, "tags", "keywords", None, None, ["hot"])
    page, operator = visit(own_cluster, cases), visit(own_cluster)
    operator.get_by_role("link", name="Cluster").click()
    expect(operator.locator("#tiles")).to_contain_text("3 of 3")
    page.wait_for_selector(PANEL)
    page.keyboard.press("1")
    expect(page.get_by_text("Saved.")).to_be_visible()
    assert not asks_before_leaving(page)
    with paused(own_cluster):
        page.keyboard.type("j1")
        expect(page.locator("#unsaved")).to_have_text("Saving 1 change…")
        assert page.get_by_text("Saved.").is_hidden() and asks_before_leaving(page)
        expect(operator.locator("#cluster-error")).to_contain_text("doesn't answer in time")
        assert operator.is_hidden("#tiles")
        expect(page.locator("#failed-saves")).to_contain_text("The change to b (add “hot”) was not confirmed")
        assert page.text_content("#unsaved") == "1 change not saved" and asks_before_leaving(page)
    page.get_by_role("button", name="Try again").click()
    expect(page.locator("#unsaved")).to_be_empty()
    assert tagged(cases, "hot") == ["a", "b", "c"] and not asks_before_leaving(page)
    expect(operator.locator("#tiles")).to_be_visible()


def test_an_export_stops_at_a_mark_that_was_not_saved(visit, cluster):  # noqa: F811
    page = visit(cluster, column(cluster, "tags", "keywords", None))
    page.route("**/write", lambda route: route.abort())
    page.fill("#coding:not([inert]) input", "privileged")
    assert asks_before_leaving(page)
    page.click("#export")
    clear_the_coding(page)
    page.click("#export-csv")
    expect(page.locator("#search-error")).to_contain_text("a change of yours is not confirmed")


def test_a_typed_tag_is_saved_on_moving_on_and_dropped_by_escape(visit, cluster):  # noqa: F811
    cases = column(cluster, "tags", "keywords", None, None, None)
    page = visit(cluster, cases)
    page.fill("#coding:not([inert]) input", "dropped")
    page.keyboard.press("Escape")
    page.click("#next")
    page.fill("#coding:not([inert]) input", "kept")
    page.click("#next")
    expect(page.locator("#unsaved")).to_be_empty()
    assert (tagged(cases, "dropped"), tagged(cases, "kept")) == ([], ["b"])


def test_a_number_key_keeps_its_tag_until_the_user_renumbers(visit, cluster):  # noqa: F811
    cases = column(cluster, "tags", "keywords", None, ["privileged", "responsive"])
    page, before = visit(cluster, cases), {"1": "privileged", "2": "responsive"}
    assert number_keys(page) == before
    cases.add_attributes({"issues": "keywords"})
    cases.write(patch=[{"id": "b", "set": {"tags": ["alpha", "responsive"], "issues": ["price"]}}])
    page.reload()
    after = before | {"3": "price", "4": "alpha"}
    assert number_keys(page) == number_keys(visit(cluster, cases)) == after
    page.keyboard.type("2tnew\n")
    expect(page.locator("#coding [aria-pressed=true]")).to_have_text(["responsive", "new"])
    assert cases.document("a").attributes == {"tags": ["responsive", "new"]}
    page.get_by_role("button", name="Renumber").click()
    expect(page.locator("[data-key]")).to_have_text(["price", "alpha", "new", "responsive"])


@pytest.fixture
def dated(cluster):
    days = [{"sent": f"2001-0{month}-15", "matter": matter} for month, matter in enumerate("xxyy", 1)]
    records = [day | {"text": text} for day, text in zip(days, ["price fixing", "softball"] * 2, strict=True)]
    kinds = {"sent": "date", "tags": "keywords", "matter": "keyword"}
    return collection_of(cluster, kinds, *records, cluster_by="matter")


@pytest.mark.parametrize("clicks_elsewhere", [False, True])
def test_tag_all_goes_by_the_filters_that_are_filled_in(visit, cluster, dated, clicks_elsewhere):  # noqa: F811
    page = visit(cluster, dated)
    control(page, "from.sent").fill("2001-02-01")
    control(page, "to.sent").fill("2001-03-31")
    if clicks_elsewhere:
        page.click(".brand")
        expect(page.locator("#count")).to_have_text("2 documents match")
    tag_all(page, "spring")
    assert tagged(dated, "spring") == ["b", "c"]


def test_words_that_were_not_searched_for_are_noted_and_make_way_for_an_action(visit, cluster, dated):  # noqa: F811
    page = visit(cluster, dated)
    search(page, words="price")
    page.fill("#words", "softball")
    expect(page.locator("#search-outdated")).to_be_visible()
    page.click("#tag-all")
    expect(page.locator("#words")).to_have_value("price")
    page.go_back()
    expect(page.locator("#tag-dialog")).to_be_hidden()


def test_the_form_describes_a_rerun_and_the_search_that_the_user_comes_back_to(visit, cluster, dated):  # noqa: F811
    Path("receipt.json").write_text(json.dumps(dated.search(text="price fixing", scope="y").receipt))
    page = visit(cluster, dated)
    search(page, words="softball", **{"to.sent": "2001-03-01"})
    page.click("nav a[href='#terms']")
    page.fill("#scope", "y")
    page.fill("#term-lines", "price")
    page.click("#term-list .primary")
    expect(page.locator("#report")).to_be_visible()
    assert page.is_hidden("#report-outdated")
    page.go_back()
    expect(page.locator("#scope")).to_have_value("")
    assert shown(page) == ["b"]
    page.go_forward()
    expect(page.locator("#report-outdated")).to_be_visible()
    rerun(page, "receipt.json")
    values = [control(page, name).input_value() for name in ("words", "scope", "to.sent")]
    assert (values, shown(page)) == (["price fixing", "y", ""], ["c"])


def test_a_sample_stays_after_tag_all_has_taken_it_out_of_its_search(visit, cluster):  # noqa: F811
    cases = collection_of(cluster, {"tags": "keywords"})
    cases.write({"id": f"D{number}"} for number in range(40))
    page = visit(cluster, cases)
    page.goto(f'{cluster.urls[0]}/#search?collection={cases.name}&pick=["tags","seen","not"]&seed=s&size=5')
    expect(page.locator("#count")).to_contain_text("A sample of 5")
    sample = shown(page)
    tag_all(page, "seen")
    settled(page)
    assert shown(page) == sample and tagged(cases, "seen") == sorted(sample)
