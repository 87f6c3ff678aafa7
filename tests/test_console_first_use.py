"""The console as a new user meets it: on imported mail, across matters, and through reloads."""

import json
import uuid
from email.message import EmailMessage
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import downloaded, search, settled, shown
from test_console import visit  # noqa: F401
from test_export_safety import collection_of, column, refusal

FLAG = "#coding:not([inert]) select[name=privileged]"


@pytest.fixture
def inbox(cluster):
    """One reply, which cites two messages and has an attachment."""
    message = EmailMessage()
    headers = {"From": "ann@x.com", "To": "bob@x.com", "Subject": "advice", "Message-ID": "<c@x.com>"}
    for name, value in (headers | {"References": "<a@x.com> <privileged@x.com>"}).items():
        message[name] = value
    message.set_content("the advice")
    message.add_attachment("the annex", filename="annex.txt")
    Path("reply.eml").write_bytes(message.as_bytes())
    name = uuid.uuid4().hex
    cluster.run("import", name, "reply.eml", "--create")
    return cluster.client().collection(name)


def test_a_tag_on_imported_mail_goes_into_a_field_that_stops_an_export(visit, cluster, inbox):  # noqa: F811
    before, page = inbox.search(include=["attributes"]).hits[0], visit(cluster, inbox)
    page.click("#coding:not([inert]) #add-field")
    assert page.locator("#coding :is(input, select, [aria-pressed])").count() == 0
    page.fill("#field-name", "links")
    page.click("#field-dialog .primary")
    expect(page.locator("#field-dialog .error")).to_contain_text("Choose another name")
    page.fill("#field-name", "tags")
    page.click("#field-dialog .primary")
    page.wait_for_selector("#coding:not([inert]) input")
    page.keyboard.type("tprivileged\n")
    expect(page.get_by_text("Saved.")).to_be_visible()
    assert inbox.document(before.id).attributes == before.attributes | {"tags": ["privileged"]}
    assert "tags=privileged" in refusal(cluster, inbox, "--match=annex")


def test_a_mark_that_an_earlier_console_put_among_the_links_stops_an_export(cluster, inbox):
    cluster.run("export", inbox.name, "-o", "all.jsonl")
    inbox.write(patch=[{"id": inbox.search().hits[0].id, "add": {"thread_links": ["privileged"]}}])
    assert "thread_links=privileged" in refusal(cluster, inbox, "--match=annex")


def find_in_all(page, names, words):
    page.get_by_role("link", name="All matters").click()
    page.fill("#several-names", names)
    page.fill("#several-words", words)
    page.keyboard.press("Enter")
    expect(page.locator("#found")).to_be_visible()


def test_a_hit_of_all_matters_opens_itself_even_in_a_collection_that_is_new(visit, cluster):  # noqa: F811
    page = visit(cluster, collection_of(cluster, {}, {"text": "lunch"}))
    cases = collection_of(cluster, {}, {"text": "price price"}, {"text": "price list"})
    find_in_all(page, cases.name, "price")
    page.locator("#found-table tr", has_text="list").get_by_role("link").click()
    expect(page.locator("#text")).to_have_text("price list")
    page.get_by_role("button", name="Document: b").click()
    expect(page.locator(".hit .id")).to_have_text(["a", "b"])


def test_a_rerun_of_all_matters_says_its_own_words(visit, cluster):  # noqa: F811
    cases = collection_of(cluster, {}, {"text": "price"}, {"text": "lunch"})
    answer = cluster.http.post(
        f"{cluster.urls[0]}/v1/search", json={"collections": [cases.name], "text": "lunch"}
    )
    Path("receipt.json").write_text(json.dumps(answer.json()["receipt"]))
    page = visit(cluster, cases)
    find_in_all(page, cases.name, "price")
    page.set_input_files("#rerun", "receipt.json")
    expect(page.locator("#found-basis")).to_contain_text("Rerun of the search for the words “lunch”")
    assert page.input_value("#several-words") == ""


@pytest.mark.parametrize("who", ["the reviewer", "a colleague"])
def test_trying_again_undoes_no_later_mark(visit, cluster, who):  # noqa: F811
    cases = column(cluster, "privileged", "boolean", None, None)
    page = visit(cluster, cases)
    page.route("**/write", lambda it: it.abort())
    page.select_option(FLAG, "no")
    expect(page.locator("#unsaved")).to_have_text("1 change not saved")
    page.unroute("**/write")
    if who == "the reviewer":
        page.select_option(FLAG, "yes")
        expect(page.get_by_text("Saved.")).to_be_visible()
        assert page.is_hidden("#save-again")
    else:
        cases.write(patch=[{"id": "a", "set": {"privileged": True}}])
        search(page)
        with page.expect_response("**/write"):
            page.click("#save-again")
        expect(page.locator("#unsaved")).to_have_text("1 change not saved")
    assert cases.document("a").attributes == {"privileged": True}


@pytest.mark.parametrize("end, saved", [("Enter", [False]), ("Tab", [False]), ("Escape", [])])
def test_arrows_save_no_choice_on_their_way(visit, cluster, end, saved):  # noqa: F811
    page, sent = visit(cluster, column(cluster, "privileged", "boolean", None)), []
    page.on("request", lambda it: it.url.endswith("/write") and sent.append(it.post_data_json["patch"][0]))
    page.focus(FLAG)
    for key in ["ArrowDown", "ArrowDown", end]:
        page.keyboard.press(key)
    expect(page.locator("#unsaved")).to_be_empty()
    search(page)
    assert [it["set"]["privileged"] for it in sent] == saved


def test_a_reload_keeps_a_term_list_and_a_search_of_all_matters(visit, cluster):  # noqa: F811
    cases = [collection_of(cluster, {"thread": "keyword"}, {"text": "price"}) for _ in range(2)]
    last = max(cases, key=lambda it: it.name)
    page = visit(cluster, last)
    page.get_by_role("link", name="Term report").click()
    page.fill("#term-lines", "price\nbid")
    page.select_option("#term-split", "thread")
    page.reload()
    expect(page.locator("#term-lines")).to_have_value("price\nbid")
    assert (page.input_value("#collection"), page.input_value("#term-split")) == (last.name, "thread")
    find_in_all(page, last.name, "price")
    page.reload()
    expect(page.locator("#found-count")).to_have_text("1 document found")


def test_common_slips_get_plain_answers(visit, cluster):  # noqa: F811
    record = {"text": "the price", "matter": "acme", "doc_type": "memo"}
    cases = collection_of(cluster, {"matter": "keyword", "doc_type": "keyword"}, record, cluster_by="matter")
    cluster.run("export", cases.name, "-o", "memos.csv")
    page = visit(cluster, cases)
    search(page, words="What is the price?")
    assert shown(page) == ["a"]
    page.fill("#scope", "Acme")
    search(page, words="")
    expect(page.locator("#no-hits")).to_contain_text("No document is in the scope “Acme”")
    page.click("#export")
    expect(page.locator("#export-csv")).to_be_disabled()
    page.click("#export-dialog .cancel")
    page.route("**/search", lambda it: it.fulfill(status=502, body="<html>Bad Gateway</html>"))
    search(page)
    expect(page.locator("#search-error")).to_contain_text("with the status 502")


def test_the_pages_fit_their_windows(visit, cluster):  # noqa: F811
    kinds = {"subject": "text", "privileged": "boolean", "tags": "keywords"}
    record = {"text": "price " * 99, "subject": "advice", "privileged": True, "tags": ["privileged"]}
    cases = collection_of(cluster, kinds, record)
    page = visit(cluster, cases)
    assert page.locator(".title .privileged").count() == 1
    find_in_all(page, cases.name, "price")
    lines = (
        "it => { const all = new Range(); all.selectNodeContents(it); return all.getClientRects().length; }"
    )
    assert page.locator("#found-table td:nth-child(3)").evaluate(lines) == 1
    page.set_viewport_size({"width": 375, "height": 700})
    for name in ["All matters", "Term report", "Batch", "Review"]:
        page.get_by_role("link", name=name).click()
        settled(page)
        assert page.evaluate("document.documentElement.scrollWidth") <= 375, name


def test_a_load_file_changes_no_carriage_return_of_a_value_unasked(visit, cluster):  # noqa: F811
    page = visit(cluster, collection_of(cluster, {"title": "keyword"}, {"title": "a\rb", "text": "c\r\nd"}))
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text("the title of a has ®, a carriage return")
    page.click("#export")
    page.uncheck("#export-fields [value=title]")
    assert "c®d" in Path(downloaded(page, "#export-dat", ".dat")).read_text()


def test_a_second_try_of_tag_all_undoes_no_later_mark(visit, cluster):  # noqa: F811
    cases = column(cluster, "privileged", "boolean", None, None)
    page = visit(cluster, cases)
    page.route("**/patch", lambda it: it.abort())
    page.click("#tag-all")
    page.select_option("#tag-change", "Set privileged to no")
    with page.expect_event("requestfailed"):
        page.click("#tag-dialog button.primary")
    page.unroute("**/patch")
    cases.write(patch=[{"id": "a", "set": {"privileged": True}}])
    with page.expect_response("**/patch"):
        page.click("#tag-dialog button.primary")
    expect(page.locator("#tag-dialog")).to_contain_text("search again and make it anew")
    assert cases.document("a").attributes == {"privileged": True}


def test_a_mark_goes_into_no_new_collection_of_the_same_name(visit, cluster):  # noqa: F811
    cases = column(cluster, "privileged", "boolean", None)
    page = visit(cluster, cases)
    expect(page.locator(FLAG)).to_be_visible()

    def replace_the_collection_first(route):
        cluster.client().drop_collection(cases.name)
        cluster.client().create_collection(cases.name, attributes={"privileged": "boolean"}).write(
            [{"id": "a"}]
        )
        route.continue_()

    page.route("**/write", replace_the_collection_first, times=1)
    with page.expect_response("**/write"):
        page.select_option(FLAG, "no")
    expect(page.locator("#save-again")).to_be_visible()
    assert cluster.client().collection(cases.name).document("a").attributes == {}
