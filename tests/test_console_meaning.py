"""Passages, hybrid searches, `similar`, `_written` and `collapse` in the console, and its export's guard."""

import json
from pathlib import Path

from playwright.sync_api import expect

from browsing import control, downloaded, search, settled, shown
from test_changed_model import change
from test_console import visit  # noqa: F401
from test_meaning import MAIL, endpoint, node  # noqa: F401

FILLER = "Café invoices are payable within thirty days. " * 300


def exported(page):
    return [
        json.loads(it)["id"]
        for it in Path(downloaded(page, "#export-jsonl", ".jsonl")).read_text().splitlines()
    ]


def test_a_passage_is_shown_and_close_documents_are_counted_and_tagged(visit, node):  # noqa: F811
    mail = node.client().collection("mail")
    mail.add_attributes({"tags": "keywords"})
    mail.upload([{"id": "long", "text": FILLER + "Poison polluted the river water. " * 40 + FILLER}])
    page = visit(node, mail)
    page.check("#meaning")
    search(page, words="toxic river contamination")
    assert shown(page)[:2] == ["long", "pollution"]
    expect(page.locator(".excerpt").first).to_contain_text("Poison polluted")
    expect(page.locator("#text .passage")).to_be_in_viewport()
    expect(page.locator("#text .passage")).to_contain_text("Poison polluted")

    second = mail.search(sentence="toxic river contamination").hits[1]
    search(page, **{"at-least": second.score})
    expect(page.locator("#count")).to_have_text("2 documents are at least this close")
    page.click("#tag-all")
    page.fill("#tag-value", "close")
    page.click("#tag-dialog .primary")
    expect(page.locator("#notice")).to_contain_text("2 documents were coded")
    assert [hit.id for hit in mail.search(filter={"eq": {"tags": "close"}})] == ["long", "pollution"]
    page.click("#similar")
    expect(page.locator("#asked")).to_contain_text("likeness to the meaning of long")
    search(page, **{"at-least": 0.99})
    assert shown(page) == ["long"]


def test_no_sentence_is_compared_with_an_old_snapshot_of_another_model(visit, node, endpoint):  # noqa: F811
    mail = node.client().collection("mail")
    then = mail.describe()["snapshot"]
    change(endpoint)
    now = mail.upload([{"id": id} for id in MAIL], replace=True, reembed=True, new_model=True)
    page = visit(node, mail)
    page.check("#meaning")
    search(page, words="a meal to eat", snapshot=now)
    assert shown(page)[0] == "lunch"
    search(page, snapshot=then)
    expect(page.get_by_text("would compare two models")).to_be_visible()


def test_a_hybrid_search_ranks_as_the_api_does(visit, node):  # noqa: F811
    mail, words = node.client().collection("mail"), "medical accident with trout"
    page = visit(node, mail)
    page.check("#hybrid")
    search(page, words=words)
    assert shown(page) == [hit.id for hit in mail.search(text=words, sentence=words)] == exported(page)
    for id, marks in ("pollution", ["trout"]), ("injury", []):
        page.locator(".hit", has_text=id).click()
        expect(page.locator("#text")).to_have_text(MAIL[id])
        expect(page.locator("#text mark")).to_have_text(marks)


def test_groups_and_new_documents_are_paged_and_exported(visit, cluster, empty):  # noqa: F811
    since = empty.write([{"id": "A", "custodian": "c0", "text": "memo"}])
    empty.write([{"id": f"D{n:03}", "custodian": f"c{n // 2}", "text": "memo"} for n in range(120)])
    page = visit(cluster, empty)
    control(page, "collapse").select_option("custodian")
    search(page, new_since=since)
    expect(page.locator("#count")).to_have_text("120 documents match; one for each custodian is shown")
    page.click("#more")
    settled(page)
    assert shown(page) == [f"D{n:03}" for n in range(0, 120, 2)] == exported(page)
    expect(page.locator("#more")).to_be_hidden()
    expect(page.locator("#tag-all")).to_be_disabled()
    page.get_by_role("link", name="Term report").click()
    page.fill("#term-lines", "memo")
    page.fill("#term-new-since", str(since))
    page.click("#term-list .primary")
    expect(page.locator("#report-table tr").last).to_contain_text("120")


def test_a_page_has_only_excerpts_and_a_new_column_is_fetched(visit, cluster, empty):  # noqa: F811
    empty.add_attributes({"zone": "keyword"})
    empty.write([{"id": f"D{n:02}", "text": f"{FILLER} escrow {FILLER}", "zone": f"z{n}"} for n in range(50)])
    page = visit(cluster, empty)
    with page.expect_response(lambda it: '"excerpt"' in (it.request.post_data or "")) as reply:
        search(page, words="escrow")
    assert len(reply.value.body()) < 50_000 and b"z49" not in reply.value.body()
    expect(page.locator(".excerpt mark")).to_have_text(["escrow"] * 50)
    expect(page.locator("#text mark")).to_be_in_viewport()
    page.get_by_role("button", name="Columns").click()
    page.locator("#columns").get_by_label("Zone").check()
    expect(page.locator(".hit").last).to_contain_text("z49")


def test_a_privileged_document_is_exported_only_on_purpose(visit, cluster, empty):  # noqa: F811
    empty.write([{"id": "advice", "privileged": True}, {"id": "memo"}])
    page, downloads = visit(cluster, empty), []
    page.on("download", lambda it: downloads.append(it))
    page.click("#export")
    page.click("#export-jsonl")
    expect(page.locator("#search-error")).to_contain_text("Nothing was exported, because advice is marked")
    assert not downloads
    page.click("#export")
    page.get_by_label("Export them too").check()
    assert exported(page) == ["advice", "memo"]
