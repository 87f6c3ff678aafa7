"""An export runs no formula however a spreadsheet splits it, and changes no value unasked."""

import csv
import uuid
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import downloaded
from support import ROOT
from test_console import visit  # noqa: F401
from test_disclose import assert_verdict
from test_export_safety import collection_of, refusal

TEXTS = [
    "a;=1+1;",
    "a\t@SUM(A1)\t",
    "a\r\n-1\r+2\n",
    'a;"=1;',
    "a; \u200b＝1",
    "a;'=1;'tis\n''-",
    ";=1",
    "\n=1",
]


def rows(path, **dialect):
    with open(path, encoding="utf-8-sig", newline="") as lines:
        return list(csv.reader(lines, **dialect))


def test_a_csv_has_no_formula_at_any_separator_and_comes_back_whole(visit, cluster):  # noqa: F811
    cases = collection_of(cluster, {"subject": "text"}, *({"text": it, "subject": it} for it in TEXTS))
    cluster.run("export", cases.name, "-o", "out.csv")
    saved = downloaded(visit(cluster, cases), "#export-csv", ".csv")
    assert [row[-2:] for row in rows(saved)] == [row[-2:] for row in rows("out.csv")]
    for separator in ",;\t":
        cells = [cell.lstrip("\u200b \r\n\t") for row in rows("out.csv", delimiter=separator) for cell in row]
        assert not [cell for cell in cells if cell.startswith(tuple("=+-@＝"))]
    Path("signers.json").write_text(cluster.run("signers"))
    assert_verdict("out.csv", 0)
    copy = cluster.client().collection(uuid.uuid4().hex)
    cluster.run("import", copy.name, "out.csv", "--create")
    assert [copy.document(id) for id in "abcdefgh"] == [cases.document(id) for id in "abcdefgh"]


def test_a_csv_with_guards_only_at_the_start_of_its_cells_still_verifies():
    folder = ROOT / "tests/fixtures/export-0.7.0"
    Path("signers.json").write_text((folder / "signers.json").read_text())
    assert_verdict(folder / "out.csv", 0)


@pytest.mark.parametrize("subject, written", [("Acme® glue", "Acme® glue"), ("a\x14b", "a b")])
def test_a_load_file_changes_no_value_unasked(visit, cluster, subject, written):  # noqa: F811
    cases = collection_of(cluster, {"subject": "text"}, {"subject": "two\nlines"}, {"subject": subject})
    assert 'the "subject" of "b"' in refusal(cluster, cases)
    cluster.run("export", cases.name, "--accept-changes", "-o", "out.dat")
    page = visit(cluster, cases)
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-dat")
    expect(page.locator("#search-error")).to_contain_text("the subject of b")
    page.click("#export")
    page.check("#export-changes")
    for path in ["out.dat", downloaded(page, "#export-dat", ".dat")]:
        assert f"þ{written}þ" in Path(path).read_text()
