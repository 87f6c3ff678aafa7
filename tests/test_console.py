"""The console, in a real browser, against a cluster with keys and HTTPS."""

import csv
import json
import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from support import PATIENCE_S, corpus

expect.set_options(timeout=PATIENCE_S * 1000)

MARKUP = '<img src=x onerror="window.ran = true"><script>window.ran = true</script>'


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def visit(browser):
    """Opens a node's console with its key. A script error or a request to elsewhere fails the test."""
    context, faults = browser.new_context(ignore_https_errors=True), []
    context.set_default_timeout(PATIENCE_S * 1000)

    def visit(cluster, collection=None):
        page, url = context.new_page(), cluster.urls[0]
        page.on("pageerror", faults.append)
        page.on("request", lambda request: url in request.url or faults.append(request.url))
        page.goto(url)
        expect(page.locator("#key-dialog")).to_be_visible()
        page.fill("#key", cluster.key)
        with page.expect_navigation():
            page.keyboard.press("Enter")
        if collection:
            page.select_option("#collection", collection.name)
        return page

    yield visit
    context.close()
    assert not faults


def search(page, **fields):
    for name, value in fields.items():
        page.fill(f"#{name}, [name={name}]", str(value))
    page.click("#query .primary")
    settled(page)


def settled(page):
    expect(page.locator("#search")).not_to_have_attribute("aria-busy", "true")


def shown(page):
    return page.locator(".hit h2").all_text_contents()


def downloaded(page, button, suffix):
    with page.expect_download(lambda download: download.suggested_filename.endswith(suffix)) as download:
        page.click(button)
    download.value.save_as(download.value.suggested_filename)
    return download.value.suggested_filename


def test_lists_and_dates_can_be_filtered_on_and_exported(visit, cluster):
    kinds = {"to": "keywords", "sent": "date", "subject": "text"}
    mail = cluster.client().create_collection("console-mail", attributes=kinds)
    late = {"id": "late", "to": ["=lay", "a;b"], "sent": "2001-12-07T23:00:00Z", "subject": "bids"}
    mail.write([late, late | {"id": "next", "sent": "2001-12-08"}, late | {"id": "other", "to": ["c"]}])
    page = visit(cluster, mail)
    search(page, to="=lay", **{"sent-to": "2001-12-07"})
    assert shown(page) == ["late"]
    with open(downloaded(page, "#export-csv", ".csv"), encoding="utf-8-sig", newline="") as file:
        assert [row["to"] for row in csv.DictReader(file)] == [r"'=lay;a\;b"]


def test_boolean_search_with_filters_gives_the_apis_hits_count_and_highlights(visit, cluster, cases):
    page, match, since = visit(cluster, cases), '"price fixing" OR (bid W/2 rig*)', 2**53 + 1001
    search(page, words="price bid", match=match, custodian="c0; c2", **{"date-from": since})
    conditions = [{"match": match}, {"in": {"custodian": ["c0", "c2"]}}, {"range": {"date": {"gte": since}}}]
    answer = cases.search(text="price bid", filter={"and": conditions}, k=50, count=True)
    expect(page.locator("#count")).to_have_text(f"{answer.count:,} documents match")
    assert set(page.locator("mark").all_text_contents()) <= {"price", "price fixing", "bid", "rigging"}
    assert page.locator(".hit", has=page.locator("mark")).count() == 25
    page.click("#more")
    settled(page)
    assert shown(page) == [hit.id for hit in answer]


def test_a_refused_search_says_why_and_shows_no_hits(visit, cluster, cases):
    page = visit(cluster, cases)
    search(page, words="price")
    search(page, match="price AND (")
    expect(page.locator("#search-error")).to_contain_text("invalid_request")
    expect(page.locator("#results")).to_be_hidden()


def test_the_first_box_runs_an_expression_as_one_and_says_how_it_was_read(visit, cluster, cases):
    page = visit(cluster, cases)
    for text in ['"price fixing"', "audit AND NOT price", "rig*", "price w/2 bid"]:
        search(page, words=text)
        count = cases.search(filter={"match": text}, count=True).count
        expect(page.locator("#count")).to_have_text(f"{count:,} documents match")
        expect(page.locator("#asked")).to_contain_text("Read as a Boolean search")
    search(page, words="price fixing")
    expect(page.locator("#asked")).to_contain_text("Read as words")
    search(page, words="price -fixing", match="bid")
    expect(page.locator("#search-error")).to_contain_text("The first box")


def test_a_scope_can_be_named_where_the_collection_has_them(visit, cluster):
    matters = cluster.client().create_collection(
        "matters", attributes={"matter": "integer"}, cluster_by="matter"
    )
    matters.upload({"id": str(number), "text": "bid", "matter": number % 3} for number in range(6))
    page = visit(cluster, matters)
    search(page, words="bid", scope=0)
    assert shown(page) == ["0", "3"]
    expect(page.locator("#basis")).to_contain_text("scope 0")


def test_in_a_narrow_window_the_answer_comes_into_view(visit, cluster, cases):
    page = visit(cluster, cases)
    page.set_viewport_size({"width": 390, "height": 600})
    expect(page.locator("#query .primary")).to_be_in_viewport()
    search(page, words="price")
    expect(page.locator("#count")).to_be_in_viewport()
    search(page, match="price!")
    expect(page.locator("#search-error")).to_be_in_viewport()


def test_more_like_this_ranks_by_the_documents_vector_and_plots_its_cutoff(visit, cluster, cases):
    page = visit(cluster, cases)
    search(page, words="audit")
    first = shown(page)[0]
    page.get_by_text("More like this").first.click()
    expect(page.locator("#like")).to_contain_text(first)
    settled(page)
    assert shown(page) == [hit.id for hit in cases.search(vector=cases.document(first).vector, k=25)]
    page.click("#cost summary")
    expect(page.locator("#cost circle").first).to_be_visible()


def test_an_earlier_snapshot_and_a_saved_receipt_give_the_earlier_answer(visit, cluster, empty):
    then = empty.write(upsert=[{"id": "old", "text": "price"}])
    page = visit(cluster, empty)
    search(page, words="price")
    receipt = downloaded(page, "#save-receipt", ".receipt.json")
    empty.write(upsert=[{"id": "new", "text": "price"}], delete=["old"])
    search(page)
    assert shown(page) == ["new"]
    page.set_input_files("#rerun", receipt)
    expect(page.locator("#basis")).to_contain_text("Rerun")
    expect(page.locator("#asked")).to_contain_text("price")
    assert shown(page) == ["old"]
    search(page, snapshot=then)
    assert shown(page) == ["old"]

    with open(receipt) as saved, open("altered.json", "w") as altered:
        json.dump(json.load(saved) | {"snapshot": then + 1}, altered)
    page.set_input_files("#rerun", "altered.json")
    expect(page.locator("#search-error")).to_contain_text("invalid_request")


def test_an_export_holds_every_match_with_its_integers_whole(visit, cluster, cases):
    page = visit(cluster, cases)
    search(page)
    with open(downloaded(page, "#export-jsonl", f"{cases.describe()['snapshot']}.jsonl")) as lines:
        hits = [json.loads(line) for line in lines]
    exported = [{"id": hit["id"], "text": hit["text"], **hit["attributes"]} for hit in hits]
    assert exported == corpus(3000)[0]


def test_hostile_text_runs_neither_as_markup_nor_as_a_formula(visit, cluster, empty):
    text = f'=cmd|" /c calc"!A0 naïve 東京 price {MARKUP}'
    empty.write(upsert=[{"id": f"@{MARKUP}", "text": text, "custodian": f" +{MARKUP}"}])
    page = visit(cluster, empty)
    search(page, words="price onerror")
    page.get_by_text("Full text").click()
    assert page.locator(".text").text_content() == text
    assert page.locator("mark").all_text_contents() == ["price", "onerror"]
    assert page.locator("#hits img, #hits script").count() == 0
    assert page.evaluate("window.ran") is None
    with open(downloaded(page, "#export-csv", ".csv"), encoding="utf-8-sig", newline="") as lines:
        (row,) = csv.DictReader(lines)
    assert (row["id"], row["custodian"], row["text"]) == (f"'@{MARKUP}", f"' +{MARKUP}", f"'{text}")


def test_the_cluster_page_follows_a_node_that_dies_and_rejoins(visit, own_cluster):
    own_cluster.client().create_collection("few", shards=4).write(upsert=[{"id": "a"}])
    page = visit(own_cluster)
    page.get_by_role("link", name="Cluster").click()
    expect(page.locator("#tiles")).to_contain_text(re.compile("12 of 12.?replicas serving"))
    own_cluster.stop(2)
    expect(page.locator(".shard .unreachable")).to_have_text(["n3"] * 4)
    own_cluster.wipe(2)
    own_cluster.start(2)
    expect(page.locator(".shard .serving")).to_have_count(12)


def test_the_cluster_page_shows_no_health_that_it_does_not_know(visit, own_cluster):
    own_cluster.client().create_collection("few", shards=4)
    page = visit(own_cluster)
    page.get_by_role("link", name="Cluster").click()
    for index in (1, 2):
        own_cluster.stop(index)
    expect(page.locator("#tiles")).to_contain_text(
        re.compile("1 of 3.?nodes alive.?0 of 4.?shards searchable")
    )
    own_cluster.stop(0)
    expect(page.locator("#cluster-error")).to_contain_text("doesn't answer")
    expect(page.locator("#tiles")).to_be_hidden()
