"""What the user has kept out of the console's export stays out, and withholding brings nothing in."""

import json
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import clear_the_coding, downloaded, search, settled, shown
from test_console import visit  # noqa: F401
from test_console_reruns_and_waits import exported, rerun
from test_disclose import Firm
from test_export_safety import collection_of
from test_meaning import endpoint, node  # noqa: F401
from test_sign_on import UNMARKED, mark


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
    assert page.text_content("#basis").split()[-1] != before
    assert shown(page) == ["b"] and "produce" in page.text_content(".hit")


@pytest.mark.parametrize("label", ["Withhold them", "Withhold their whole families"])
@pytest.mark.parametrize("is_marked_later", [False, True])
def test_a_withheld_hits_copy_stays_out_of_the_next_search_too(visit, cluster, label, is_marked_later):  # noqa: F811
    kinds = {"privileged": "boolean", "thread": "keyword", "family": "keyword"}
    threads = [{"thread": it, "family": own} for it, own in zip("1122", "abcd", strict=True)]
    cases = collection_of(cluster, kinds, *threads, {"text": "alone"}, {"privileged": True})
    mark(cases, "d")
    if not is_marked_later:
        mark(cases, "a")
    page = visit(cluster, cases)
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&collapse=thread")
    expect(page.locator("#count")).to_contain_text("one for each")
    mark(cases, "a")
    page.click("#export")
    withhold(page, label)
    assert exported_ids(page) == ["c", "e"]
    search(page)
    assert shown(page) == ["c", "e"]


def test_withholding_brings_nothing_into_the_window_of_rank_fusion(visit, node):  # noqa: F811
    mail = node.client().collection("mail")
    mail.add_attributes({"privileged": "boolean"})
    mail.upload({"id": f"D{n:04}", "text": "toxic river", "privileged": n < 3} for n in range(1100))
    found = {hit.id for hit in mail.search(text="toxic river", sentence="toxic river", k=1000)}
    page = visit(node, mail)
    page.check("#hybrid")
    search(page, words="toxic river")
    expect(page.locator("#count")).to_contain_text("1,000 documents in rank fusion's window")
    page.click("#export")
    withhold(page)
    assert "only its window" in page.text_content("#export-warnings")
    assert set(exported_ids(page)) == found - {"D0000", "D0001", "D0002"}


@pytest.mark.parametrize("families", ["", "family"])
def test_withholding_brings_in_no_document_that_came_after_the_search(visit, cluster, families):  # noqa: F811
    documents = [{"text": "price", "family": it} for it in "123"]
    cases = collection_of(cluster, {"privileged": "boolean", "family": "keyword"}, *documents)
    page = visit(cluster, cases)
    page.select_option("#families", families)
    search(page, words="price")
    mark(cases, "a")
    cases.write([{"id": "new", "text": "unseen" if families else "price", "family": "2"}])
    page.click("#export")
    withhold(page)
    assert exported_ids(page) == ["b", "c"]
    page.get_by_role("button", name="Until the next search").click()
    expect(page.locator(".hit .id")).to_have_text(["b", "c", "new"])


def test_withholding_brings_in_no_text_that_came_after_the_search(visit, cluster):  # noqa: F811
    cases = collection_of(cluster, {"privileged": "boolean"}, {"privileged": True}, {"text": "redacted"})
    page = visit(cluster, cases)
    search(page)
    cases.write([{"id": "b", "text": "unseen"}])
    page.click("#export")
    withhold(page)
    assert "unseen" not in page.text_content("#hits")
    page.click("#export-csv")
    expect(page.locator("#search-error")).to_contain_text("b has gone or been replaced")


def test_the_receipts_name_no_withheld_document_needlessly(visit, cluster):  # noqa: F811
    cases = collection_of(cluster, {"privileged": "boolean"}, {"text": "price"})
    cases.write([{"id": "advice", "text": "price"}])
    page = visit(cluster, cases)
    search(page, words="price")
    mark(cases, "advice")
    cases.write([{"id": "new", "text": "lunch"}])
    page.click("#export")
    withhold(page)
    page.get_by_label("Save such receipts").check()
    assert "advice" not in Path(downloaded(page, "#export-csv", ".receipts.jsonl")).read_text()


@pytest.mark.parametrize("maker", ["console", "command"])
def test_the_export_of_a_rerun_stops_at_a_withheld_value_that_was_added_since(visit, cluster, maker):  # noqa: F811
    cases = collection_of(cluster, {"tags": "keywords"}, {"tags": ["legal"]}, {"text": "x"}, {"text": "y"})
    page, file = visit(cluster, cases), "out.jsonl.receipts.jsonl"
    if maker == "console":
        page.click("#export")
        withhold(page, "Withhold “legal”")
        file = downloaded(page, "#save-receipt", ".receipt.json")
    else:
        cluster.run("export", cases.name, "--withhold=tags=legal", "-o", "out.jsonl")
    cases.write(patch=[{"id": "b", "add": {"tags": ["legal"]}}])
    rerun(page, file)

    def open_dialog(waives):
        page.click("#export")
        clear_the_coding(page)
        if waives:
            page.get_by_label("not meant to withhold").check()

    open_dialog(waives=False)
    page.click("#export-csv")
    expect(page.locator("#search-error")).to_contain_text("would now leave b out")
    open_dialog(waives=True)
    cases.write(patch=[{"id": "c", "add": {"tags": ["legal"]}}])
    page.click("#export-csv")
    expect(page.locator("#search-error")).to_contain_text("would now leave c out")
    open_dialog(waives=True)
    assert exported_ids(page) == ["b", "c"]


def beside_a_memo(cluster, text):
    kinds = {"matter": "keyword", "family": "keyword", "privileged": "boolean"}
    records = {"text": text, "privileged": True}, {"text": "the price list"}
    return collection_of(cluster, kinds, *(it | {"matter": "acme"} for it in records), cluster_by="matter")


MEMOS = {
    "short": "Shred the list",
    "mixed": "The price isn't 3.5% in 東京, and the Café's price is un\u00adlaw\u200cful",
    "cut": "the " + " ".join(f"word{n:04}" for n in range(600)),
}


@pytest.mark.parametrize("memo", MEMOS)
def test_the_text_of_a_withheld_example_leaves_in_no_receipt_unasked(visit, cluster, memo):  # noqa: F811
    cases = beside_a_memo(cluster, MEMOS[memo])
    page = visit(cluster, cases)
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&scope=acme&like=a&families=family")
    expect(page.locator("#count")).to_contain_text("with families")
    page.click("#export")
    clear_the_coding(page)
    consent = page.get_by_label("Save such receipts")
    expect(consent).to_be_hidden()
    page.uncheck("#export-text")
    expect(consent).to_be_visible()
    page.check("#export-text")
    withhold(page)
    for button in ["#export-csv", "#save-receipt"]:
        clear_the_coding(page)
        page.click(button)
        expect(page.locator("#search-error")).to_contain_text("the receipts would hold a part of a")
        page.click("#export")
    consent.check()
    receipts = [json.loads(Path(downloaded(page, "#export-csv", ".receipts.jsonl")).read_text())]
    command = Firm(cluster, cases.name).disclosing(receipts, "--accept")[1]
    assert 'text of the withheld "a"' in cluster.refuse(*command)
    cluster.run(*command, "--accept-contents")


def test_quoted_words_that_begin_no_withheld_text_stop_no_package(cluster):
    firm = Firm(cluster, beside_a_memo(cluster, "Price fixing is unlawful, says counsel").name)

    def searched(words):
        listed = {"match": " OR ".join(f'"{word}"' for word in words.split())}
        return firm.receipts([("search", {"filter": {"and": [listed, {"not": {"eq": {"_id": "a"}}}]}})])

    def disclosing(receipts):
        return firm.disclosing(receipts, "--accept")[1]

    for words in ["price", "price fixing", "counsel unlawful price bid rig"]:
        cluster.run(*disclosing(searched(words)))
    *short, memo = map(searched, ["bid rig", "bob.roe@firm.com", "Price fixing is unlawful says counsel"])
    cluster.run("purge", firm.name, "a", "--yes")
    for receipts in [*short, searched("counsel unlawful price bid rig")]:
        cluster.run(*disclosing(receipts))
    assert "text of a purged document" in cluster.refuse(*disclosing(memo))


def test_withholding_keeps_to_the_example_as_it_was(visit, cluster):  # noqa: F811
    documents = {"text": "price", "privileged": True}, {"text": "price"}, {"text": "lunch"}
    cases = collection_of(cluster, {"privileged": "boolean"}, *documents)
    page = visit(cluster, cases)
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&like=a")
    expect(page.locator("#count")).to_contain_text("2 documents")
    cases.write([{"id": "a", "text": "lunch price", "privileged": True}])
    page.click("#export")
    withhold(page)
    assert shown(page) == ["b"]


def test_a_reviewer_exports_the_rerun_of_threads_that_she_has_withheld_from(visit, cluster):  # noqa: F811
    kinds = {"privileged": "boolean", "redact": "boolean", "thread": "keyword"}
    cases = collection_of(cluster, kinds, {"thread": "1", "redact": True}, {"thread": "1"}, {"thread": "2"})
    page = visit(cluster, cases, cluster.new_key(cases.name, role="read", filter=UNMARKED))
    page.goto(f"{cluster.urls[0]}/#search?collection={cases.name}&collapse=thread")
    expect(page.locator("#count")).to_contain_text("one for each")
    page.click("#export")
    withhold(page)
    rerun(page, downloaded(page, "#save-receipt", ".receipt.json"))
    assert exported(page) == ["c"]


def test_the_export_of_a_rerun_warns_of_a_withheld_examples_words(visit, cluster):  # noqa: F811
    cases = beside_a_memo(cluster, MEMOS["short"])
    Path("receipt.json").write_text(json.dumps(cases.search(text=MEMOS["short"], filter=UNMARKED).receipt))
    page = visit(cluster, cases)
    rerun(page, "receipt.json")
    page.click("#export")
    clear_the_coding(page)
    assert "receipts" in page.text_content("#export-warnings")
