"""A key, Tag all and an export apply to what the reviewer saw, whatever has been written since."""

import pytest
from playwright.sync_api import expect

from browsing import downloaded, settled, shown
from test_console import ids, tag_all, visit  # noqa: F401
from test_disclose import Firm
from test_export_safety import collection_of, column

MARK = {"add": {"tags": ["privileged"]}}


def test_a_number_key_leaves_the_tag_that_a_colleague_has_just_added(visit, cluster):  # noqa: F811
    cases = column(cluster, "tags", "keywords", None, ["privileged"])
    page = visit(cluster, cases)
    page.wait_for_selector("#coding:not([inert]) [aria-pressed=false]")
    cases.write(patch=[{"id": "a"} | MARK])
    with page.expect_response("**/write"):
        page.keyboard.press("1")
    assert ids(cases, filter={"eq": {"tags": "privileged"}}) == ["a", "b"]
    page.wait_for_selector("#coding [aria-pressed=true]")
    with page.expect_response("**/write"):
        page.keyboard.press("1")
    assert ids(cases, filter={"eq": {"tags": "privileged"}}) == ["b"]


def test_a_number_key_removes_no_tag_before_the_panel_has_shown_it(visit, cluster):  # noqa: F811
    cases = column(cluster, "tags", "keywords", ["privileged"], ["privileged"])
    page, held = visit(cluster, cases), []
    page.wait_for_selector("#coding:not([inert]) [aria-pressed=true]")
    page.route("**/documents?id=b", lambda route: held.append(route), times=1)
    with page.expect_response("**/write"):
        page.keyboard.type("j1")
    assert ids(cases, filter={"eq": {"tags": "privileged"}}) == ["a", "b"]


def test_a_number_key_that_is_pressed_again_after_a_lost_answer_keeps_the_tag(visit, cluster):  # noqa: F811
    cases = column(cluster, "tags", "keywords", None, ["privileged"])
    page = visit(cluster, cases)
    page.wait_for_selector("#coding:not([inert]) [aria-pressed=false]")
    page.route("**/write", lambda route: route.fetch() and route.abort(), times=1)
    page.keyboard.press("1")
    expect(page.get_by_text("was not confirmed")).to_be_visible()
    with page.expect_response("**/write"):
        page.keyboard.press("1")
    assert ids(cases, filter={"eq": {"tags": "privileged"}}) == ["a", "b"]


def as_reviewer(visit, cluster, cases, query, headline):  # noqa: F811
    headers = Firm(cluster, cases.name).reviewer(role="review", may_patch=["tags"]).headers
    page = visit(cluster, cases, headers["Authorization"].removeprefix("Bearer "))
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&{query}")
    expect(page.locator("#count")).to_contain_text(headline)
    settled(page)
    return page


@pytest.fixture
def sampled(visit, cluster):  # noqa: F811
    """A page with a sample of 55, the collection, and all its ids in the order of the draw."""
    cases = collection_of(cluster, {"tags": "keywords", "privileged": "boolean"})
    cases.write([{"id": f"D{number}"} for number in range(100)])
    page = as_reviewer(visit, cluster, cases, "seed=check&size=55", "A sample of 55")
    return page, cases, ids(cases, sort={"sample": "check"})


def hide(cases, id):
    cases.write(patch=[{"id": id, "set": {"privileged": True}}])


def test_no_document_moves_up_into_a_sample_when_one_of_it_is_hidden(sampled):
    page, cases, order = sampled
    hide(cases, order[52])
    left = order[:52] + order[53:55]
    page.click("#more")
    settled(page)
    assert shown(page) == left
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-jsonl")
    expect(page.locator("#search-error")).to_contain_text("have been hidden from you")
    tag_all(page, "seen")
    assert ids(cases, filter={"eq": {"tags": "seen"}}) == sorted(left)


def test_a_sample_is_exported_although_a_document_outside_it_is_hidden(sampled):
    page, cases, order = sampled
    hide(cases, order[55])
    with open(downloaded(page, "#export-csv", ".csv"), encoding="utf-8-sig") as file:
        assert [line.split('"')[1] for line in file][1:] == order[:55]


def families(cluster, count):
    """Only the messages have the word `advice`. `loose` is in no family."""
    kinds = {"family": "keyword", "tags": "keywords", "privileged": "boolean", "withhold": "boolean"}
    cases = collection_of(cluster, kinds)
    members = [(f"M{n:02}", part, text) for n in range(count) for part, text in [("", "advice"), (".1", "")]]
    cases.write(
        [{"id": id + part, "family": id, "text": text} for id, part, text in members] + [{"id": "loose"}]
    )
    return cases


def assert_export_is_refused(page):
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-jsonl")
    expect(page.locator("#search-error")).to_contain_text("have been hidden from you")


@pytest.mark.parametrize("hidden", [["M00"], ["M00", "M29.1"], ["M29"]])
def test_a_result_is_refused_once_hiding_has_changed_its_families(visit, cluster, hidden):  # noqa: F811
    cases = families(cluster, 30)
    page = as_reviewer(visit, cluster, cases, "q=advice&families=family&withhold_families=withhold", "60 doc")
    cases.write(patch=[{"id": "M00", "set": {"withhold": True}}])
    page.press("#words", "Enter")
    expect(page.locator("#count")).to_contain_text("58 doc")
    for id in hidden:
        hide(cases, id)
    assert_export_is_refused(page)
    page.click("#tag-all")
    page.fill("#tag-value", "seen")
    page.click("#tag-dialog .primary")
    expect(page.locator("#tag-dialog .error")).to_contain_text("have been hidden from you")
    assert ids(cases, filter={"eq": {"tags": "seen"}}) == []


@pytest.mark.parametrize("count, hidden", [(5, "M00"), (30, "loose")])
def test_tag_all_reaches_every_relative_although_a_document_is_hidden(visit, cluster, count, hidden):  # noqa: F811
    cases = families(cluster, count)
    page = as_reviewer(visit, cluster, cases, "q=advice&families=family", "with families")
    hide(cases, hidden)
    tag_all(page, "seen")
    assert set(ids(cases, filter={"not": {"exists": "tags"}})) == {hidden, "loose"}


def test_a_request_waits_for_the_token_that_another_is_renewing(visit, cluster):  # noqa: F811
    page = visit(cluster, column(cluster, "tags", "keywords", None))
    page.route("**/renewal", lambda route: route.fulfill(json={"id_token": "new.e30.token"}))
    sent = page.evaluate("""async () => {
        const script = document.querySelector("script[src]");
        const { credentials } = await import(new URL("sign-in.js", script.src));
        const renewal = { provider: { token_endpoint: "renewal" }, due: 0, refresh_token: "once" };
        sessionStorage.setItem("tideline-renewal", JSON.stringify(renewal));
        return Promise.all([credentials(), credentials()]);
    }""")
    assert sent == [{"authorization": "Bearer new.e30.token"}] * 2
