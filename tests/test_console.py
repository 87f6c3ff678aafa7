"""The console, in a real browser, against a cluster with keys and HTTPS."""

import csv
import json
import re
import uuid
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import clear_the_coding, downloaded, search, settled, shown
from support import TIMEOUT_S, corpus, demo
from test_export_safety import MARKS, MARKS_BY_PRESENCE, column

MARKUP = '<img src=x onerror="window.ran = true"><script>window.ran = true</script>'


@pytest.fixture
def visit(browser):
    """Opens a node's console with its key. A script error or a request to elsewhere fails the test."""
    context, faults = browser.new_context(ignore_https_errors=True), []
    context.set_default_timeout(TIMEOUT_S * 1000)

    def visit(cluster, collection=None, key=None):
        page, url = context.new_page(), cluster.urls[0]
        page.on("pageerror", faults.append)
        page.on("request", lambda request: url in request.url or faults.append(request.url))
        page.goto(url)
        expect(page.locator("#key-dialog")).to_be_visible()
        page.fill("#key", key or cluster.key)
        with page.expect_navigation():
            page.keyboard.press("Enter")
        if collection:
            page.select_option("#collection", collection.name)
            settled(page)
        return page

    yield visit
    context.close()
    assert not faults


def test_lists_and_dates_can_be_filtered_on_and_exported(visit, cluster):
    kinds = {"to": "keywords", "sent": "date", "subject": "text"}
    mail = cluster.client().create_collection("console-mail", attributes=kinds)
    late = {"id": "late", "to": ["=lay", "a;b"], "sent": "2001-12-07T23:00:00Z", "subject": "bids"}
    mail.write([late, late | {"id": "next", "sent": "2001-12-08"}, late | {"id": "other", "to": ["c"]}])
    page = visit(cluster, mail)
    search(page, to="=lay", **{"to.sent": "2001-12-07"})
    assert shown(page) == ["late"]
    with open(downloaded(page, "#export-csv", ".csv"), encoding="utf-8-sig", newline="") as file:
        assert [row["to"] for row in csv.DictReader(file)] == ['\'=lay;"a;b"']


def test_boolean_search_with_filters_gives_the_apis_hits_count_and_highlights(visit, cluster, cases):
    page, match, since = visit(cluster, cases), '"price fixing" OR (bid W/2 rig*)', 2**53 + 1001
    search(page, words="price bid", match=match, custodian="c0; c2", **{"from.date": since})
    conditions = [{"match": match}, {"in": {"custodian": ["c0", "c2"]}}, {"range": {"date": {"gte": since}}}]
    answer = cases.search(text="price bid", filter={"and": conditions}, k=100, count=True)
    expect(page.locator("#count")).to_have_text(f"{answer.count:,} documents match")
    assert set(page.locator("mark").all_text_contents()) <= {"price", "price fixing", "bid", "rigging"}
    assert page.locator(".hit", has=page.locator("mark")).count() == 50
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
    search(page, words="price and bid")
    expect(page.locator("#asked")).to_contain_text("for the operator, write AND")
    search(page, words="price -fixing", match="bid")
    expect(page.locator("#search-error")).to_contain_text("The search box")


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
    assert shown(page) == [hit.id for hit in cases.search(vector=cases.document(first).vector, k=50)]
    page.get_by_role("link", name="Cluster").click()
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
    page.click("#export")
    page.click("#export-all")
    page.get_by_label("Export them too").check()
    with open(downloaded(page, "#export-jsonl", f"{cases.describe()['snapshot']}.jsonl")) as lines:
        hits = [json.loads(line) for line in lines]
    exported = [{"id": hit["id"], "text": hit["text"], **hit["attributes"]} for hit in hits]
    assert exported == corpus(3000)[0]


def test_hostile_text_runs_neither_as_markup_nor_as_a_formula(visit, cluster, empty):
    text = f'=cmd|" /c calc"!A0 naïve 東京 price {MARKUP}'
    empty.write(upsert=[{"id": f"@{MARKUP}", "text": text, "custodian": f" +{MARKUP}"}])
    page = visit(cluster, empty)
    search(page, words="price onerror")
    assert page.locator(".text").text_content() == text
    for place in ("#hits", "#viewer"):
        assert page.locator(f"{place} mark").all_text_contents() == ["price", "onerror"]
    expect(page.locator(".facet span")).to_have_text([f" +{MARKUP}"])
    page.click(".facet")
    settled(page)
    assert shown(page) == [f"@{MARKUP}"]
    assert page.locator("main img, main script").count() == 0
    assert page.evaluate("window.ran") is None
    with open(downloaded(page, "#export-csv", ".csv"), encoding="utf-8-sig", newline="") as lines:
        (row,) = csv.DictReader(lines)
    assert (row["id"], row["custodian"], row["text"]) == (f"'@{MARKUP}", f"' +{MARKUP}", f"'{text}")


def test_an_invisible_character_hides_no_formula_from_an_export(visit, cluster, empty):
    text = "\u200b\u202a=1 price"
    empty.write(upsert=[{"id": "a", "text": text}])
    page = visit(cluster, empty)
    search(page, words="price")
    with open(downloaded(page, "#export-csv", ".csv"), encoding="utf-8-sig", newline="") as lines:
        assert [row["text"] for row in csv.DictReader(lines)] == [f"'{text}"]


@pytest.fixture
def mail(cluster):
    """Thirty families of a message and an attachment. Every third attachment speaks of a rigged bid."""
    kinds = {"family": "keyword", "to": "keywords", "sent": "date", "tags": "keywords", "reviewed": "boolean"}
    mail = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds)
    for_family = [
        {
            "family": f"M{n:02}",
            "to": [f"p{n % 2}@firm.com", "a;*"][: 1 + n % 2],
            "sent": f"2004-{1 + n % 2:02}-{29 - n % 3}T23:00:00Z",
        }
        for n in range(30)
    ]
    messages = [{"id": it["family"], "text": "price list attached", **it} for it in for_family]
    texts = ["the bid was rigged, rigging it is", "lunch", "fixing price"] * 10
    attached = [
        {"id": f"{it['family']}.1", "text": text, **it} for it, text in zip(for_family, texts, strict=True)
    ]
    mail.write(messages + attached)
    return mail


def ids(collection, **request):
    return [hit.id for hit in collection.search(k=1000, **request)]


def test_dtsearch_is_translated_and_its_patterns_are_listed(visit, cluster, mail):
    page = visit(cluster, mail)
    page.check("#dtsearch")
    search(page, words="price list or bid w/3 rig*")
    expect(page.locator("#asked")).to_contain_text('"price list" OR (bid W/3 rig*)')
    expect(page.locator(".expansion summary")).to_have_text("rig* finds rigged, rigging")
    assert shown(page) == ids(mail, filter={"match": '"price list" OR (bid W/3 rig*)'})
    search(page, words="#smith")
    expect(page.locator("#search-error")).to_contain_text("invalid_request")
    expect(page.locator("#results")).to_be_hidden()


def test_families_sorts_and_clicked_counts_are_kept_in_the_address(visit, cluster, mail):
    page = visit(cluster, mail)
    search(page, words="rigged lunch")
    page.select_option("#families", "family")
    for _ in ("ascending", "descending"):
        settled(page)
        page.get_by_title("Sort by sent").click()
    page.get_by_title("a;*", exact=True).and_(page.locator(".facet")).click()
    page.get_by_title("2004-02-29: 10 documents").click()
    settled(page)
    found = [{"match": "rigged OR lunch"}, {"eq": {"to": "a;*"}}, {"eq": {"sent": "2004-02-29"}}]
    wanted = ids(mail, filter={"related": {"by": "family", "to": {"and": found}}})
    assert shown(page) == wanted
    page.reload()
    expect(page.locator(".hit .id")).to_have_text(wanted)
    page.go_back()
    families = {"related": {"by": "family", "to": {"and": found[:2]}}}
    expect(page.locator(".hit .id")).to_have_text(
        ids(mail, filter=families, sort={"by": "sent", "descending": True})
    )


def test_a_month_of_the_timeline_holds_its_last_evening(visit, cluster, mail):
    page = visit(cluster, mail)
    page.get_by_title("2004-02: 30 documents").click()
    expect(page.locator("#count")).to_have_text("30 documents match")
    page.click(".chip")
    search(page, to="P0@*")
    assert shown(page) == ids(mail, filter={"eq": {"to": "p0@firm.com"}})


def test_keys_move_through_sorted_pages_and_tag_one_document(visit, cluster, mail):
    page = visit(cluster, mail)
    page.get_by_title("Sort by sent").click()
    settled(page)
    order = ids(mail, sort={"by": "sent"})
    page.locator(".hit").last.click()
    page.keyboard.press("j")
    expect(page.locator("#position")).to_have_text("51 of 60")
    assert shown(page) == order
    expect(page.locator("#coding")).not_to_have_attribute("inert", "")
    page.keyboard.press("t")
    page.keyboard.type("hot\n")
    expect(page.locator("#hits .tag")).to_have_text(["hot"])
    page.keyboard.press("k")
    page.keyboard.press("1")
    expect(page.locator("#hits .tag")).to_have_text(["hot", "hot"])
    assert ids(mail, filter={"eq": {"tags": "hot"}}) == sorted(order[49:51])
    page.select_option("#coding [name=reviewed]", "yes")
    page.get_by_role("button", name="hot", pressed=True).click()
    expect(page.locator("#hits .tag")).to_have_text(["hot"])
    assert ids(mail, filter={"eq": {"reviewed": True}}) == [order[49]]


def test_no_key_is_lost_when_a_reviewer_types_faster_than_the_page_loads(visit, cluster, mail):
    mail.write(patch=[{"id": "M29", "add": {"tags": ["hot"]}}])
    page = visit(cluster, mail)
    page.locator(".hit").first.click()
    page.keyboard.type("1j1j11j1")
    expect(page.locator(".hit").nth(3)).to_contain_text("hot")
    assert ids(mail, filter={"eq": {"tags": "hot"}}) == ["M00", "M00.1", "M01.1", "M29"]


def tag_all(page, tag):
    page.click("#tag-all")
    page.fill("#tag-value", tag)
    page.keyboard.press("Enter")
    expect(page.locator("#notice")).to_contain_text("coded")


def test_tagging_a_result_tags_what_was_shown_and_nothing_newer(visit, cluster, mail):
    page = visit(cluster, mail)
    search(page, words="rigged, lunch")
    seen = shown(page)
    mail.write([{"id": "later", "text": "lunch"}])
    tag_all(page, "second pass")
    assert ids(mail, filter={"eq": {"tags": "second pass"}}) == sorted(seen)


def test_a_field_for_tags_can_be_added(visit, cluster, empty):
    empty.write([{"id": "a", "text": "price"}])
    page = visit(cluster, empty)
    page.click("#add-field")
    page.keyboard.press("Enter")
    expect(page.locator("#field-dialog")).to_be_hidden()
    tag_all(page, "hot")
    assert empty.document("a").attributes["tags"] == ["hot"]


def test_a_sample_is_shown_exported_and_tagged_without_the_other_matches(visit, cluster, mail):
    page = visit(cluster, mail)
    page.click("#sample")
    page.fill("#sample-size", "53")
    page.fill("#sample-seed", "order of 12 March")
    page.keyboard.press("Enter")
    expect(page.locator("#count")).to_have_text("A sample of 53 from 60 documents")
    page.click("#more")
    sample = ids(mail, sort={"sample": "order of 12 March"})[:53]
    expect(page.locator(".hit .id")).to_have_text(sample)
    with open(downloaded(page, "#export-csv", ".csv"), encoding="utf-8-sig", newline="") as file:
        assert [row["id"] for row in csv.DictReader(file)] == sample
    tag_all(page, "sampled")
    assert ids(mail, filter={"eq": {"tags": "sampled"}}) == sorted(sample)


def test_a_count_can_be_left_out(visit, cluster, mail):
    page = visit(cluster, mail)
    page.get_by_label("Leave out a;*").click()
    expect(page.locator(".chip")).to_contain_text("not a;*")
    settled(page)
    assert shown(page) == ids(mail, filter={"not": {"eq": {"to": "a;*"}}})


@pytest.mark.parametrize(
    "remedy, produced",
    [("Withhold them", ["M00.1", "M03", "M03.1"]), ("Withhold their whole families", ["M03", "M03.1"])],
)
def test_an_export_warns_of_a_relative_that_was_marked_since_the_search(
    visit, cluster, mail, remedy, produced
):
    mail.add_attributes({"privileged": "boolean"})
    page = visit(cluster, mail)
    page.select_option("#families", "family")
    search(page, words="rigged", family="M00;M03")
    mail.write(patch=[{"id": "M00", "set": {"privileged": True}}, {"id": "M03", "add": {"tags": ["weak"]}}])
    page.click("#export")
    expect(page.locator(".warning", has_text="This search finds")).to_contain_text(
        "1 document marked privileged"
    )
    page.get_by_role("button", name=remedy).click()
    expect(page.locator("#export-dialog h2").first).to_have_text(f"Export {len(produced)} documents")
    clear_the_coding(page)
    load_file = downloaded(page, "#export-dat", ".dat")
    assert not re.search("weak|tags|privileged", Path(load_file).read_text())
    copy = uuid.uuid4().hex
    cluster.run("import", copy, load_file, "--create")
    imported = cluster.client().collection(copy)
    assert ids(imported) == produced
    assert imported.document("M03.1") == mail.document("M03.1")


def test_all_receipts_of_an_export_are_rerun(visit, cluster, mail):
    cluster.run("export", mail.name, "--page-size=25", "-o", "out.csv")
    page = visit(cluster, mail)
    page.set_input_files("#rerun", "out.csv.receipts.jsonl")
    expect(page.locator("#basis")).to_contain_text("All 3 receipts hold")
    *good, last = Path("out.csv.receipts.jsonl").read_text().splitlines()
    Path("altered.jsonl").write_text("\n".join([*good, json.dumps(json.loads(last) | {"snapshot": 1})]))
    page.set_input_files("#rerun", "altered.jsonl")
    expect(page.locator("#search-error")).to_contain_text("invalid_request")
    expect(page.locator("#results")).to_be_hidden()


def test_a_term_report_is_shown_exported_and_rerun(visit, cluster, mail):
    page = visit(cluster, mail)
    page.get_by_role("link", name="Term report").click()
    page.fill("#term-lines", "price\n\n#smith")
    page.click("#term-list .primary")
    expect(page.locator("#terms-error")).to_contain_text("line 3")
    page.fill("#term-lines", "price\n# a comment\nfixing or rig*")
    page.click("#term-list .primary")
    figures = page.locator("#report-table td:not(:first-child)")
    wanted = ["40", "60", "30", "20", "40", "10", "50", "60", "40"]
    expect(figures).to_have_text(wanted)
    with open(downloaded(page, "#report-csv", ".csv"), encoding="utf-8-sig", newline="") as file:
        assert [row["unique_hits"] for row in csv.DictReader(file)] == wanted[2::3]
    receipt = downloaded(page, "#report-receipt", ".receipt.json")
    mail.write(delete=["M00.1"])
    page.get_by_role("link", name="fixing or rig*").click()
    expect(page.locator("#count")).to_have_text("20 documents match")
    page.set_input_files("#rerun", receipt)
    expect(page.locator("#report-basis")).to_contain_text("Rerun")
    expect(figures).to_have_text(wanted)


def test_the_demo_answers_a_sentence_by_its_meaning(browser):
    with demo("--documents", "3000") as url, browser.new_page() as page:
        page.goto(url)
        page.check("#meaning")
        search(page, words="dumping toxic waste")
        expect(page.locator("#asked")).to_contain_text("ranked by meaning")
        expect(page.locator("#fields")).to_contain_text("river-pollution")
        expect(page.locator("#tag-all")).to_be_disabled()


def test_the_cluster_page_follows_a_node_that_dies_and_rejoins(visit, own_cluster):
    own_cluster.client().create_collection("few", shards=4).write(upsert=[{"id": "a"}])
    page = visit(own_cluster)
    page.get_by_role("link", name="Cluster").click()
    expect(page.locator("#tiles")).to_contain_text(re.compile("12 of 12.?replicas serving"))
    expect(page.locator("#collections td")).to_contain_text(
        ["few", "1", re.compile(r"^[1-9][\d.,]* K?i?B"), "4", "3"]
    )
    own_cluster.stop(2)
    expect(page.locator("#load tr").last).to_have_text("n3no report")
    expect(page.locator("#collections")).to_contain_text("at least")
    expect(page.locator(".shard .unreachable")).to_have_text(["n3"] * 4)
    own_cluster.wipe(2)
    own_cluster.start(2)
    expect(page.locator(".shard .serving")).to_have_count(12)


def test_the_cluster_page_shows_the_load_of_the_other_nodes(visit, own_cluster):
    few = own_cluster.client(own_cluster.urls[1]).create_collection("few")
    few.write([{"id": "a", "text": "price"}])
    page = visit(own_cluster)
    page.get_by_role("link", name="Cluster").click()
    n2, n3 = (page.locator("#load tr").nth(row) for row in (2, 3))
    expect(n3).to_contain_text(re.compile(r"^n300––.* of .*iB.*iB$"))
    few.search(text="price")
    expect(n2).to_contain_text(re.compile(r"^n20\.020[\d.,]+ ms"))
    assert own_cluster.client().usage()["n3"]["collection_bytes"]["few"] > 0
    assert re.search(r"^n3 +0.00 +0.00 +- +- ", own_cluster.run("cluster", "usage"), re.M)


def test_a_cluster_without_collections_says_how_to_begin(visit, own_cluster):
    page = visit(own_cluster)
    expect(page.locator("#first-steps")).to_be_visible()
    page.get_by_role("link", name="Cluster").click()
    expect(page.locator("#first-steps")).to_be_hidden()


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


def test_an_export_warns_of_a_marked_document_that_no_longer_passes_the_search(visit, cluster, mail):
    mail.add_attributes({"privileged": "boolean"})
    mail.write(patch=[{"id": id, "add": {"tags": ["hot"]}} for id in ("M00", "M01")])
    page = visit(cluster, mail)
    search(page, tags="hot")
    mail.write(patch=[{"id": id, "set": {"privileged": True}, "unset": ["tags"]} for id in ("M00", "M02")])
    page.click("#export")
    page.wait_for_selector("#export-formats:not([inert])")
    assert "1 document marked privileged" in page.inner_text("#export-warnings")


def test_an_export_warns_of_a_field_that_was_added_after_the_page_was_opened(visit, cluster, mail):
    page = visit(cluster, mail)
    mail.add_attributes({"privileged": "boolean"})
    mail.write(patch=[{"id": "M00", "set": {"privileged": True}}])
    search(page, family="M00;M03")
    page.click("#export")
    page.wait_for_selector("#export-formats:not([inert])")
    assert "1 document marked privileged" in page.inner_text("#export-warnings")
    page.get_by_role("button", name="Withhold them").click()
    expect(page.locator("#export-dialog h2").first).to_have_text("Export 3 documents")


def test_nothing_is_exported_if_a_document_is_marked_while_the_dialog_is_open(visit, cluster, mail):
    mail.add_attributes({"privileged": "boolean"})
    page, downloads = visit(cluster, mail), []
    page.on("download", lambda download: downloads.append(download))
    page.click("#export")
    page.wait_for_selector("#export-formats:not([inert])")
    mail.write(patch=[{"id": "M07", "set": {"privileged": True}}])
    page.click("#export-dat")
    settled(page)
    assert "M07 is now marked privileged" in page.inner_text("#search-error")
    assert not downloads


@pytest.mark.parametrize("row, slow", [(0, "**/documents?id=M00.1"), (49, "**/search")])
def test_a_tag_typed_before_the_next_document_has_loaded_goes_to_that_document(
    visit, cluster, mail, row, slow
):
    order = ids(mail)
    mail.write(patch=[{"id": id, "add": {"tags": ["privileged"]}} for id in order[row : row + 1]])
    page, held = visit(cluster, mail), []
    page.locator(".hit").nth(row).click()
    page.wait_for_selector("#coding:not([inert]) [aria-pressed=true]")
    page.route(slow, lambda route: held.append(route))
    page.keyboard.type("jtweek 1")
    while not held:
        page.wait_for_timeout(10)
    page.unroute(slow)
    page.wait_for_selector("#coding:not([inert]) [aria-pressed=false]")
    page.keyboard.type("2\n")
    expect(page.locator("#notice")).to_be_visible()
    assert ids(mail, filter={"eq": {"tags": "week 12"}}) == [order[row + 1]]
    assert ids(mail, filter={"eq": {"tags": "privileged"}}) == [order[row]]


def test_every_failed_save_is_named_until_it_is_dismissed(visit, cluster, mail):
    mail.write(patch=[{"id": "M29", "add": {"tags": ["hot"]}}])
    page = visit(cluster, mail)
    page.locator(".hit").first.click()
    page.keyboard.type("1")
    expect(page.locator("#notice")).to_contain_text("Saved.")
    page.route("**/write", lambda route: route.abort())
    page.keyboard.type("j1j1")
    failures = page.get_by_text("was not confirmed")
    expect(failures.last).to_contain_text("M01 ")
    assert "M00.1 " in failures.first.inner_text()
    assert not page.is_visible("#notice")
    search(page, words="price")
    failures.first.get_by_role("button").click()
    expect(failures).to_have_count(1)


def test_an_export_that_is_sorted_by_an_omitted_field_does_not_hold_its_values(visit, cluster, mail):
    page = visit(cluster, mail)
    page.goto(f"{cluster.urls[0]}/#search?collection={mail.name}&sort=reviewed")
    expect(page.locator("#search-link")).to_have_attribute("href", re.compile("sort=reviewed"))
    settled(page)
    page.click("#export")
    with page.expect_download(lambda download: "receipts" not in download.suggested_filename) as download:
        page.click("#export-jsonl")
    assert '"sort"' not in Path(download.value.path()).read_text()


def test_nothing_is_exported_if_a_document_is_marked_and_then_deleted(visit, cluster, mail):
    mail.add_attributes({"privileged": "boolean"})
    page = visit(cluster, mail)
    mail.write(patch=[{"id": "M07", "set": {"privileged": True}}])
    mail.write(delete=["M07"])
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text("M07 is marked privileged")


def test_nothing_is_exported_if_a_marked_document_is_deleted_and_written_again(visit, cluster, mail):
    mail.add_attributes({"privileged": "boolean"})
    page = visit(cluster, mail)
    text = mail.document("M07").text
    mail.write(patch=[{"id": "M07", "set": {"privileged": True}}])
    mail.write(delete=["M07"])
    mail.write([{"id": "M07", "text": text}])
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text("M07 is marked privileged")


def test_no_receipt_of_an_export_holds_a_value_of_an_omitted_field(visit, cluster, mail):
    mail.write([{"id": f"N{number}", "reviewed": True} for number in range(1001)])
    page = visit(cluster, mail)
    page.goto(f"{cluster.urls[0]}/#search?collection={mail.name}&sort=reviewed")
    expect(page.locator("#search-link")).to_have_attribute("href", re.compile("sort=reviewed"))
    settled(page)
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-jsonl")
    expect(page.locator("#search-error")).to_contain_text("the receipts would hold values of reviewed")


def test_nothing_is_exported_if_a_text_is_marked_and_then_replaced(visit, cluster, mail):
    mail.add_attributes({"privileged": "boolean"})
    page = visit(cluster, mail)
    mail.write(patch=[{"id": "M07", "set": {"privileged": True}}])
    mail.write([{"id": "M07", "text": "redacted"}])
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text("M07 is marked privileged")


def test_nothing_is_exported_if_a_document_is_replaced_out_of_the_keys_sight_at_the_end(visit, cluster, mail):
    def replace(route):
        mail.write(patch=[{"id": "M07", "set": {"privileged": True}}])
        mail.write([{"id": "M07", "text": "redacted"}])
        route.continue_()

    mail.add_attributes({"privileged": "boolean"})
    settings = {"role": "read", "filter": {"not": {"eq": {"privileged": True}}}}
    made = cluster.http.put(f"{cluster.urls[0]}/v1/keys/{uuid.uuid4().hex}", json=settings)
    page = visit(cluster, mail, made.json()["secret"])
    page.click("#export")
    page.get_by_label("Export without checking hidden relatives").check()
    page.route("**/objections", replace, times=1)
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text("have been hidden from you")


def test_nothing_is_exported_if_a_document_is_hidden_just_while_it_is_judged(visit, cluster, mail):
    def seal(route):
        mail.write(patch=[{"id": "M07", "set": {"privileged": True}}])
        mail.write([{"id": "M07", "text": "redacted", "sealed": True}])
        answer = route.fetch()
        mail.write(patch=[{"id": "M07", "set": {"sealed": False}}])
        route.fulfill(response=answer)

    mail.add_attributes({"privileged": "boolean", "sealed": "boolean"})
    settings = {"role": "read", "filter": {"not": {"eq": {"sealed": True}}}}
    made = cluster.http.put(f"{cluster.urls[0]}/v1/keys/{uuid.uuid4().hex}", json=settings)
    page = visit(cluster, mail, made.json()["secret"])
    page.click("#export")
    page.get_by_label("Export without checking hidden relatives").check()
    page.route("**/objections", seal, times=1)
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text("have been hidden from you")


def test_nothing_is_exported_if_a_relative_that_is_no_hit_joins_a_withholding(visit, cluster, mail):
    mail.add_attributes({"privileged": "boolean"})
    mail.write([{"id": "X", "text": "zebra", "family": "X"}, {"id": "X.1", "text": "advice", "family": "X"}])
    page, downloads = visit(cluster, mail), []
    page.on("download", lambda download: downloads.append(download))
    page.goto(f"{cluster.urls[0]}/#search?collection={mail.name}&q=zebra&withhold_families=privileged")
    page.reload()
    expect(page.locator(".hit")).to_have_count(1)
    mail.write(patch=[{"id": "X.1", "set": {"privileged": True}}])
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text(
        "the family of X now has a document marked privileged"
    )
    assert not downloads


def test_a_saved_answer_is_confirmed_only_with_its_own_hits(visit, cluster, mail):
    search = {
        "text": "price",
        "count": True,
        "include": ["text", "highlights"],
        "facets": {"family": {"top": 5}},
    }
    answer = cluster.http.post(f"{cluster.urls[0]}/v1/collections/{mail.name}/search", json=search).json()
    page = visit(cluster, mail)
    for change in [{"hits": answer["hits"][1:]}, {"hits": answer["hits"][::-1]}, {"count": 1}]:
        Path("true.json").write_text(json.dumps(answer, sort_keys=True))
        page.set_input_files("#rerun", "true.json")
        expect(page.locator("#basis")).to_contain_text("the same documents")
        expect(page.locator("#results")).to_be_visible()
        Path("altered.json").write_text(json.dumps(answer | change))
        page.set_input_files("#rerun", "altered.json")
        expect(page.locator("#search-error")).to_contain_text("not those of their receipt")


@pytest.mark.parametrize("flaw", ["no facet", "no number", "twice"])
def test_a_saved_answer_is_not_confirmed_if_it_hides_something(visit, cluster, mail, flaw):
    search = {"text": "price", "count": True, "facets": {"family": {"top": 5}}}
    answer = cluster.http.post(f"{cluster.urls[0]}/v1/collections/{mail.name}/search", json=search).json()
    text, reason = {
        "no facet": (json.dumps(answer | {"facets": {}}), "not those of their receipt"),
        "no number": (json.dumps(answer | {"count": {}}), "not those of their receipt"),
        "twice": ('{"hits":[],' + json.dumps(answer)[1:], "has a field twice"),
    }[flaw]
    Path("altered.json").write_text(text)
    page = visit(cluster, mail)
    page.set_input_files("#rerun", "altered.json")
    expect(page.locator("#search-error")).to_contain_text(reason)


@pytest.mark.parametrize("name, kind, clear, marked, _", MARKS + MARKS_BY_PRESENCE)
def test_an_export_warns_of_any_mark_of_privilege(visit, cluster, name, kind, clear, marked, _):
    page = visit(cluster, column(cluster, name, kind, clear, marked, clear))
    page.click("#export")
    expect(page.locator(".warning", has_text="This search finds")).to_contain_text(
        f"1 document marked {name}"
    )
    page.get_by_role("button", name="Withhold them").click()
    expect(page.locator("#export-dialog h2").first).to_have_text("Export 2 documents")
    clear_the_coding(page)
    load_file = Path(downloaded(page, "#export-dat", ".dat")).read_text()
    assert "þbþ" not in load_file and (name in load_file) == (name == "doc_type")


def test_a_typed_value_that_no_document_has_is_pointed_out(visit, cluster):
    page = visit(cluster, column(cluster, "custodian", "keyword", "lay", "Lay", "skilling"))
    search(page, custodian="lay; skiling")
    expect(page.locator("#chips .warning")).to_contain_text(["in another case", "No document has “skiling”"])


def test_a_term_list_can_be_pasted_from_a_letter(visit, cluster, mail):
    page = visit(cluster, mail)
    page.click("a[href='#terms']")
    page.fill("#term-lines", '1.\trigged\v2.\t"""rigged"" or zebra"\n\t\n')
    page.click("#term-list button")
    hits = str(len(ids(mail, filter={"match": "rigged"})))
    expect(page.locator("#report-table tr td:nth-child(2)")).to_have_text([hits] * 3)
