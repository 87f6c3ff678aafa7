"""What the console offers each role, its page for batches, and the progress of a split."""

import csv
import uuid
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import downloaded, search, settled, shown
from support import Cluster
from test_console import visit  # noqa: F401
from test_import_again import new_key
from test_meaning import endpoint, node  # noqa: F401
from test_sign_on import FIRST_LEVEL, mark


@pytest.fixture
def mail(cluster):
    kinds = {"family": "keyword", "issues": "keywords", "tags": "keywords"}
    kinds |= {"privileged": "boolean", "produced": "boolean"}
    return cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds)


@pytest.fixture
def visit_as(visit, cluster, mail):  # noqa: F811
    return lambda **grant: visit(
        cluster, mail, new_key(cluster, collections=[mail.name], **grant).removeprefix("--key=")
    )


def test_each_role_is_offered_only_what_it_may_change(visit_as, mail):
    mail.write([{"id": "a", "text": "memo", "issues": ["price"], "tags": ["hot"]}])
    page = visit_as(**FIRST_LEVEL)
    expect(page.locator("#coding b")).to_have_text(["Tags", "Privileged"])
    expect(page.locator("#add-field")).to_be_hidden()
    page.press(".hit", "1")
    expect(page.locator("#notice")).to_contain_text("Saved")
    assert mail.document("a").attributes == {"issues": ["price"]}
    page.click("#tag-all")
    expect(page.locator("#tag-change option")).to_contain_text(["tags"] * 2 + ["privileged"] * 3)
    expect(page.locator("#tag-change option")).to_have_count(5)

    page = visit_as(role="read")
    expect(page.locator("#text")).to_have_text("memo")
    expect(page.locator("#coding")).to_be_hidden()
    expect(page.locator("#tag-all")).to_be_hidden()


def test_a_reviewer_exports_pages_of_families_after_a_mark_on_another_document(visit_as, mail):
    mail.write({"id": f"d{n:04}", "family": f"f{n // 2}", "text": f"w{n % 2}"} for n in range(1100))
    mail.write([{"id": "other"}])
    page = visit_as(**FIRST_LEVEL)
    page.select_option("#families", "family")
    search(page, words="w0")
    expect(page.locator("#count")).to_have_text("1,100 documents, with families")
    mark(mail, "other")
    page.click("#export")
    page.get_by_label("Export without checking hidden relatives").check()
    assert len(Path(downloaded(page, "#export-csv", ".csv")).read_text().splitlines()) == 1 + 1100


def run_batch(page, *lines):
    page.fill("#batch-lines", "\n".join(lines))
    page.click("#batch-list .primary")


def test_a_batch_gives_the_apis_answers_and_receipts_at_one_snapshot(visit, cluster, cases):  # noqa: F811
    page = visit(cluster, cases)
    page.get_by_role("link", name="Batch").click()
    run_batch(page, "price", "", "bid AND (")
    expect(page.locator("#batch-error")).to_contain_text("line 3")
    run_batch(page, "price audit", "bid W/2 rig*", "<b>nowhere")
    searches = [{"text": "price audit"}, {"filter": {"match": "bid W/2 rig*"}}]
    answers = [cases.search(**it, count=True) for it in searches]
    expect(page.locator("#answers td:nth-child(2)")).to_have_text([f"{it.count:,}" for it in answers] + ["0"])
    expect(page.locator("#answers a").last).to_have_text("<b>nowhere")
    with open(downloaded(page, "#answers-csv", ".csv"), encoding="utf-8-sig", newline="") as file:
        assert [row["id"] for row in csv.DictReader(file)] == [hit.id for it in answers for hit in it] + [""]
    receipts = downloaded(page, "#answers-receipts", ".jsonl")
    page.get_by_role("link", name="price audit").click()
    expect(page.locator("#count")).to_have_text(f"{answers[0].count:,} documents match")
    settled(page)
    assert shown(page)[:10] == [hit.id for hit in answers[0]]
    page.set_input_files("#rerun", receipts)
    expect(page.locator("#basis")).to_contain_text("All 3 receipts hold")


def test_a_batch_can_rank_by_meaning(visit, node):  # noqa: F811
    mail, sentences = node.client().collection("mail"), ["toxic river", "medical accident with trout"]
    page = visit(node, mail)
    page.get_by_role("link", name="Batch").click()
    for read in ["meaning", "hybrid"]:
        page.select_option("#batch-read", read)
        run_batch(page, *sentences)
        best = [mail.search(sentence=it, text=it if read == "hybrid" else None).hits[0] for it in sentences]
        expect(page.locator("#answers td:nth-child(2)")).to_have_text([f"{hit.score:#.4g}" for hit in best])
        expect(page.locator("#answers td:nth-child(3)")).to_contain_text([hit.id for hit in best])


def test_a_split_shows_its_progress_and_the_node_that_it_waits_for(visit, tmp_path):  # noqa: F811
    with Cluster(tmp_path / "cluster") as cluster:
        growing = cluster.client(cluster.urls[0]).create_collection("growing", shards=1, replicas=3)
        growing.write([{"id": "a"}])
        page = visit(cluster)
        cluster.stop(2)
        growing.split(2)
        page.get_by_role("link", name="Cluster").click()
        expect(page.locator("#splits td")).to_have_text(
            ["growing", "2", "4 of 6 replicas ready", cluster.nodes[2]["name"]]
        )
        cluster.start(2)
        expect(page.locator("#shards .shard")).to_have_count(2)
        expect(page.locator("#splits")).to_be_hidden()
