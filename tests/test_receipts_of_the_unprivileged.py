"""A ranking of the unprivileged counts the others too, so its receipts don't lie beside its export."""

from pathlib import Path

from playwright.sync_api import expect

from test_console import settled, visit  # noqa: F401
from test_export_safety import collection_of

RECORDS = {"text": "merger", "privileged": True}, {"text": "drive", "privileged": False}


def test_the_command_asks_for_another_place(cluster):
    mail = collection_of(cluster, {"privileged": "boolean"}, *RECORDS)
    words = ["export", mail.name, "drive merger", "--where=privileged=false", "-o", "out.jsonl"]
    assert "--receipts FILE" in cluster.refuse(*words) and not list(Path().glob("out.*"))
    cluster.run(*words, "--receipts", "ours.jsonl")


def test_the_console_asks_before_it_saves_them(visit, cluster):  # noqa: F811
    page = visit(cluster, collection_of(cluster, {"privileged": "boolean"}, *RECORDS))
    page.evaluate("location.hash += '&q=drive+merger&is.privileged=no'")
    expect(page.locator("#chips")).to_contain_text("no")
    settled(page)
    page.click("#export")
    expect(page.locator("#export-warnings")).to_contain_text(
        "The receipts tell of documents that are kept back"
    )
