"""The cells of an export come back as they were, and those that are typed into it are tidied."""

from pathlib import Path

import pytest

from browsing import downloaded
from support import ROOT
from test_console import visit  # noqa: F401
from test_export_safety import collection_of
from test_import_mixed_columns import exported
from test_import_ordinary_files import Importer, jsonl
from test_load_files import documents


@pytest.fixture
def into(cluster):
    return Importer(cluster)


def test_a_tag_that_is_added_to_an_export_after_a_blank_is_trimmed(into):
    into.read("in.jsonl", jsonl({"id": "A", "text": "x", "tags": ["Hot"]}))
    into.cluster.run("export", into.name, "--all-attributes", "-o", "P.dat")
    found = into.read("P.dat", Path("P.dat").read_bytes().replace(b"Hot", b"Hot; Counsel"), "--replace")
    assert sorted(found["A"]["tags"]) == ["Counsel", "Hot"]


@pytest.mark.parametrize("file", ["P.csv", "P.dat"])
def test_a_lone_person_who_is_typed_into_an_export_is_withheld(into, file):
    into.read("in.csv", "id,text,to\nA,x,al@acme.com\nB,y,bob@firm.com\nC,z,cy@acme.com\n")
    into.cluster.run("export", into.name, "-o", file)
    into.read(file, Path(file).read_bytes().replace(b"al@acme.com", b"Bob <bob@firm.com>"), "--replace")
    assert exported(into, "--withhold=to=bob@firm.com") == ["C"]


UNTIDY = {"text": "x", "from": "Bob <Bob@firm.com>", "to": ["a@x.com", " Cy <cy@x.com>"]}
KINDS = {"from": "keyword", "to": "keywords"}


@pytest.mark.parametrize("file", ["P.csv", "P.dat"])
def test_an_edit_changes_no_other_cell(cluster, file):
    cases = collection_of(cluster, KINDS, UNTIDY, {"text": "y", "from": "al@x.com"})
    cluster.run("export", cases.name, "-o", file)
    Path(f"new {file}").write_bytes(Path(file).read_bytes().replace(b"al@x.com", b"Di <DI@x.com>"))
    cluster.run("import", cases.name, f"new {file}", "--replace")
    assert documents(cluster, cases.name) == {"a": UNTIDY, "b": {"text": "y", "from": "di@x.com"}}


@pytest.mark.parametrize("state, sender", [("exported", UNTIDY["from"]), ("edited", "bob@firm.com")])
def test_an_untidy_cell_that_nothing_explains_is_refused(into, state, sender):
    into.cluster.run("export", collection_of(into.cluster, KINDS, UNTIDY).name, "-o", "P.csv")
    assert "line 2: from" in into.refuse("alone.csv", Path("P.csv").read_bytes(), "--rejects=rejects.jsonl")
    assert into.read("alone.csv", None, f"--cells={state}")["a"]["from"] == sender


def test_a_load_file_without_texts_comes_back_as_it_was(into):
    into.cluster.run("export", collection_of(into.cluster, KINDS, UNTIDY).name, "--no-text", "-o", "P.dat")
    assert into.read("P.dat", None, "--no-text") == {"a": UNTIDY | {"text": ""}}


def test_the_consoles_load_file_is_not_tidied(visit, into):  # noqa: F811
    cases = collection_of(into.cluster, KINDS, UNTIDY | {"text": "see notes/a.txt"})
    page, saved = visit(into.cluster, cases), []
    page.on("download", lambda it: saved.append(it))
    with page.expect_download(lambda it: it.suggested_filename.endswith(".receipts.jsonl")):
        downloaded(page, "#export-dat", ".dat")
    for it in saved:
        it.save_as(Path("saved", it.suggested_filename))
    [file], before = Path("saved").glob("*.dat"), documents(into.cluster, cases.name)
    into.cluster.run("import", cases.name, file, "--replace")
    assert "--cells exported" in into.refuse(file)
    assert into.read(file, None, "--cells=exported") == documents(into.cluster, cases.name) == before


def test_a_csv_with_guards_only_at_the_start_of_its_cells_keeps_its_apostrophes(into):
    file, whole = ROOT / "tests/fixtures/export-0.7.0/out.csv", {"a;'=b": {"text": "-one\n-two\n'-three"}}
    assert "--cells exported" in into.refuse("alone.csv", file.read_bytes())
    assert into.read(file) == Importer(into.cluster).read("alone.csv", None, "--cells=exported") == whole
