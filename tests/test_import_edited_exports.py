"""The cells of an export come back as they were, and those that are typed into it are tidied."""

import csv
from pathlib import Path

import pytest

from browsing import downloaded
from support import ROOT
from test_console import visit  # noqa: F401
from test_export_safety import collection_of
from test_import_again import new_key
from test_import_mixed_columns import exported
from test_import_ordinary_files import Importer, jsonl, save
from test_load_files import dat, documents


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


def test_a_csv_with_guards_only_at_the_start_of_its_cells_keeps_its_apostrophes(into):
    file, whole = ROOT / "tests/fixtures/export-0.7.0/out.csv", {"a;'=b": {"text": "-one\n-two\n'-three"}}
    assert "--cells exported" in into.refuse("alone.csv", file.read_bytes())
    assert into.read(file) == Importer(into.cluster).read("alone.csv", None, "--cells=exported") == whole


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see README.md")


def test_the_consoles_load_file_is_not_tidied(visit, into):  # noqa: F811
    page = visit(into.cluster, collection_of(into.cluster, KINDS, UNTIDY))
    content = Path(downloaded(page, "#export-dat", ".dat")).read_bytes()
    assert "--cells exported" in into.refuse("P.dat", content)
    assert into.read("P.dat", None, "--cells=exported") == {"a": UNTIDY}
    assert Importer(into.cluster).read("P.dat", None, "--cells=edited")["a"]["from"] == "bob@firm.com"
    page.click("#export")
    page.uncheck("#export-text")
    content = Path(downloaded(page, "#export-dat", ".dat")).read_bytes()
    assert "--cells exported" in Importer(into.cluster).refuse("bare.dat", content, "--no-text")


def test_columns_that_are_added_to_a_load_file_without_texts_are_read_as_usual(cluster):
    cases = collection_of(cluster, {"privileged": "boolean"}, {"text": "rig the b1ds"})
    cluster.run("export", cases.name, "--no-text", "-o", "P.dat")
    Path("a.txt").write_text("rig the bids")
    Path("P.dat").write_text(dat(["id", "Privileged", "text"], ["a ", "Y", "a.txt"]))
    cluster.run("import", cases.name, "P.dat", "--replace")
    assert documents(cluster, cases.name) == {"a": {"text": "rig the bids", "privileged": True}}


def test_a_tag_may_be_added_beside_one_with_a_comma(into):
    into.read("in.jsonl", jsonl({"id": "A", "text": "x", "tags": ["Roe, Bob", "Hot"]}))
    into.cluster.run("export", into.name, "--all-attributes", "-o", "P.dat")
    found = into.read("P.dat", Path("P.dat").read_bytes().replace(b"Hot", b"Hot; New"), "--replace")
    assert found["A"]["tags"] == ["Roe, Bob", "Hot", "New"]


def save_anew(file, *dropped):
    """Saves P.csv as a spreadsheet does, with quotes only where they are needed."""
    with open("P.csv", encoding="utf-8-sig", newline="") as export:
        table = list(csv.reader(export))
    with open(file, "w", newline="") as saved:
        csv.writer(saved).writerows(
            [it for name, it in zip(table[0], row, strict=True) if name not in dropped] for row in table
        )
    return file


def with_column(file, place, *cells):
    table = [line.split("\x14") for line in Path("P.dat").read_text().splitlines()]
    for row, cell in zip(table, cells, strict=True):
        row.insert(place, f"þ{cell}þ")
    return save(file, "".join("\x14".join(row) + "\r\n" for row in table))


@pytest.mark.parametrize("dropped", [[], ["score"], ["rank", "score"]])
def test_a_csv_that_a_spreadsheet_has_saved_changes_no_document(into, dropped):
    cluster, cases = into.cluster, collection_of(into.cluster, KINDS, UNTIDY | {"text": "  Hi "})
    cases.write([{"id": "-Xy1", "text": "Hi\n-----Original", "from": "+17135550100", "to": ["None"]}])
    before = documents(cluster, cases.name)
    cluster.run("export", cases.name, "-o", "P.csv")
    file = save_anew("new.csv" if dropped else "P.csv", *dropped)
    flags = ["--ignore=rank"] * (dropped == ["score"])
    cluster.run("import", cases.name, file, "--replace", "--create", *flags)
    assert documents(cluster, cases.name) == into.read(file, None, "--cells=exported", *flags) == before


def test_ranks_and_scores_become_no_attributes_unasked(into):
    into.cluster.run("export", collection_of(into.cluster, {}, {"text": "x"}).name, "-o", "P.csv")
    assert "--cells edited" in into.refuse(save_anew("new.csv"))
    assert into.read("new.csv", None, "--cells=edited") == {"a": {"text": "x"}}
    own = Importer(into.cluster)
    assert (
        own.read("new.csv", None, "--kind=rank=integer")["a"]["rank"] == own.read("new.csv")["a"]["rank"] == 1
    )


@pytest.mark.parametrize("flags", [[], ["--no-text"]])
@pytest.mark.parametrize("place", [1, 99])
def test_a_column_of_marks_may_be_added_anywhere(cluster, place, flags):
    cases = collection_of(cluster, KINDS | {"privileged": "boolean"}, UNTIDY)
    cluster.run("export", cases.name, "-o", "P.dat", *flags)
    cluster.run(
        "import",
        cases.name,
        with_column("new.dat", place, "Privileged", "Y"),
        "--replace",
        "--create",
        *flags,
    )
    assert documents(cluster, cases.name) == {"a": UNTIDY | {"privileged": True}}


@pytest.mark.parametrize("column", ["text", "Extracted Text"])
def test_paths_that_are_added_to_an_export_are_not_stored_as_texts(cluster, column):
    cases = collection_of(cluster, KINDS, {"text": "rig the b1ds"})
    cluster.run("export", cases.name, "rig", "--no-text", "-o", "P.dat")
    save("TEXT/a.txt", "rig the bids")
    cluster.run("import", cases.name, with_column("P.dat", 99, column, "TEXT\\a.txt"), "--replace")
    assert documents(cluster, cases.name) == {"a": {"text": "rig the bids"}}


def test_ids_of_an_export_that_a_spreadsheet_has_rounded_are_refused(into):
    assert "dropped digits" in into.refuse(
        "P.csv", '"rank","id","score","text"\n1,1.23456789012346E+018,0,"x"\n'
    )


@pytest.mark.parametrize("file", ["P.csv", "P.dat", "P.parquet"])
def test_addresses_keep_their_names_until_they_change(into, file):
    before = into.read("in.csv", 'id,text,to\nA,x,"Roe, Bob <br17@firm.com>"\n')
    into.cluster.run("export", into.name, "--attributes=to", "-o", file)
    assert before["A"]["to_as_written"] and into.read(file, None, "--replace") == before
    assert into.read("in.csv", "id,text,to\nA,x,cy@x.com\n", "--replace") == {
        "A": {"text": "x", "to": ["cy@x.com"]}
    }


def test_the_consoles_load_file_is_known_by_its_documents_or_its_receipts(visit, into):  # noqa: F811
    cases = collection_of(into.cluster, KINDS, UNTIDY)
    page = visit(into.cluster, cases)
    with page.expect_download(lambda it: it.suggested_filename.endswith(".jsonl")) as receipts:
        content = Path(downloaded(page, "#export-dat", ".dat")).read_bytes()
    into.cluster.run("import", cases.name, save("P.dat", content), "--replace")
    assert documents(into.cluster, cases.name) == {"a": UNTIDY}
    receipts.value.save_as("P.receipts.jsonl")
    assert "--cells exported" in into.refuse("P.dat")


def test_what_is_typed_in_a_spreadsheet_is_read_as_in_any_table(into):
    content = "rank,id,score,is_attachment,text,Privileged,Date Sent\n1,b ,0,TRUE,x,Y,12/25/2001\n"
    assert into.read("P.csv", content, "--cells=edited") == {
        "b": {"text": "x", "is_attachment": True, "privileged": True, "date_sent": "2001-12-25T00:00:00.000Z"}
    }


def test_a_purged_document_does_not_come_back_with_a_guard_in_its_id(cluster):
    cases = collection_of(cluster, {}, {"text": "x"})
    cases.write([{"id": "-Xy1", "text": "secret"}])
    cluster.run("export", cases.name, "-o", "P.csv")
    cluster.run("purge", cases.name, "--yes", "--", "-Xy1")
    assert "--cells edited" in cluster.refuse("import", cases.name, save_anew("new.csv", "rank", "score"))
    cluster.run("import", cases.name, "new.csv", "--cells=edited")
    assert list(documents(cluster, cases.name)) == ["a"]


def test_an_exported_text_may_be_the_name_of_a_file(into):
    into.cluster.run(
        "export", collection_of(into.cluster, {}, {"text": save("notes.txt", "private")}).name, "-o", "P.csv"
    )
    assert "--texts inline" in into.refuse("alone.csv", Path("P.csv").read_bytes())
    assert into.read("alone.csv", None, "--texts=inline") == {"a": {"text": "notes.txt"}}


def test_a_reader_may_check_a_table_with_a_padded_text(into):
    into.read("in.csv", "id,text\nA,hi \n")
    assert "Read 1 record" in into.cluster.run(
        "import", into.name, "in.csv", "--check", new_key(into.cluster, role="read")
    )


BESIDE_FULL_TEXT = [
    {"id": "b", "text": "Yes", "full_text": "held"},
    {"id": "c", "text": "", "full_text": "lost"},
]
LIKE_IDS = [{"id": id, "text": f"number {place}"} for place, id in enumerate(["b", "b ", "7", '="7"'])]


@pytest.mark.parametrize(
    "written, dropped",
    [
        (BESIDE_FULL_TEXT, []),
        (BESIDE_FULL_TEXT, ["rank", "score"]),
        ([{"id": "b", "text": "-see notes.txt"}, {"id": "c", "text": "y"}], ["rank", "score"]),
        (LIKE_IDS, []),
        (LIKE_IDS, ["rank", "score"]),
    ],
)
def test_an_export_that_was_only_saved_anew_overwrites_no_text(cluster, written, dropped):
    cases = collection_of(cluster, {"full_text": "keyword"}, {"text": "x"})
    cases.write(written)
    before = documents(cluster, cases.name)
    cluster.run("export", cases.name, "--all-attributes", "-o", "P.csv")
    cluster.run("import", cases.name, save_anew("new.csv" if dropped else "P.csv", *dropped), "--replace")
    assert documents(cluster, cases.name) == before


@pytest.mark.parametrize(
    "column, path",
    [
        ("text", "TEXT\\a.txt"),
        ("text", "a.txt"),
        ("Extracted Text", "scan.txt"),
        ("text", "scan.txt"),
    ],
)
def test_paths_in_a_lone_csv_export_are_refused_until_a_flag_decides(into, column, path):
    into.read("in.csv", "id,text\na,rig the b1ds\n", "--kind=custodian=keyword")
    into.cluster.run("export", into.name, "--no-text", "-o", "P.csv")
    save(path.replace("\\", "/"), "rig the bids")
    header, row = Path("P.csv").read_text().splitlines()
    save("alone.csv", f'{header},"{column}"\n{row},"{path}"\n')
    assert "--texts paths" in into.cluster.refuse("import", into.name, "alone.csv", "--replace")
    assert into.read("alone.csv", None, "--replace", "--texts=paths") == {"a": {"text": "rig the bids"}}
    assert into.read("alone.csv", None, "--replace", "--texts=inline") == {"a": {"text": path}}


@pytest.mark.parametrize("field", ["text", "note"])
def test_an_edited_cell_of_an_export_without_ranks_loses_its_guard(cluster, field):
    before = {"text": "x", field: "-rig the b1ds"}
    cases = collection_of(cluster, {"note": "keyword"}, before)
    cluster.run("export", cases.name, "--all-attributes", "-o", "P.csv")
    table = Path(save_anew("new.csv", "rank", "score")).read_text().replace("b1ds", "bids")
    command = ["import", cases.name, save("new.csv", table), "--replace"]
    assert "--cells edited" in cluster.refuse(*command)
    assert documents(cluster, cases.name) == {"a": before}
    for state, value in [("edited", "-rig the bids"), ("own", "'-rig the bids")]:
        cluster.run(*command, f"--cells={state}")
        # Now the document decides.
        cluster.run(*command)
        assert documents(cluster, cases.name) == {"a": before | {field: value}}


@pytest.mark.parametrize("file", ["new.csv", "new.dat"])
@pytest.mark.parametrize("text, cell", [("", "edited"), ("redacted since", "held")])
def test_an_edited_row_takes_no_attribute_for_its_text_unasked(cluster, file, text, cell):
    cases = collection_of(cluster, {"full_text": "keyword"}, {"text": text, "full_text": "held"})
    save("new.csv", f"id,full_text,text\na,{cell},\n")
    save("new.dat", dat(["id", "full_text", "text"], ["a", cell, ""]))
    command = ["import", cases.name, file, "--replace"]
    assert "--cells own" in cluster.refuse(*command)
    for state, found in [("edited", {"text": "", "full_text": cell}), ("own", {"text": cell})]:
        cluster.run(*command, f"--cells={state}")
        assert documents(cluster, cases.name) == {"a": found}


def test_a_typed_attribute_overwrites_no_text_that_reads_like_a_flag(cluster):
    cases = collection_of(cluster, {"ocr_text": "keyword"}, {"text": "Yes"})
    command = ["import", cases.name, save("new.csv", "id,ocr_text,text\na,Ves,Yes\n"), "--replace"]
    assert "--cells edited" in cluster.refuse(*command)
    cluster.run(*command, "--cells=edited")
    assert documents(cluster, cases.name) == {"a": {"text": "Yes", "ocr_text": "Ves"}}


def test_an_exported_attribute_of_any_kind_stays_out_of_the_text(cluster):
    cases = collection_of(cluster, {"ocr_text": "boolean"}, {"text": "", "ocr_text": True})
    cluster.run("import", cases.name, save("new.csv", "id,ocr_text,text\na,TRUE,\n"), "--replace")
    assert documents(cluster, cases.name) == {"a": {"text": "", "ocr_text": True}}


@pytest.mark.parametrize("line", ["{0},{1},{2}\n", "{0},{2},{1}\n"])
def test_a_second_column_still_supplies_the_texts_of_a_users_own_table(into, line):
    def table(last):
        rows = [("id", "text", "ocr_text"), ("a", "native", "natlve"), ("b", "", "it's"), ("c", "", last)]
        return "".join(line.format(*row) for row in rows)

    before = into.read("in.csv", table(""))
    assert before["b"] == {"text": "it's"}
    assert into.read("in.csv", table("Bob's"), "--replace") == before | {"c": {"text": "Bob's"}}
