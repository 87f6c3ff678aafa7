"""Edited exports, and columns or files whose names mislead, lose no text, address, time or record."""

import json
from pathlib import Path

import pytest

from test_export_safety import collection_of
from test_import_ordinary_files import Importer, jsonl, save
from test_load_files import dat, documents


@pytest.fixture
def into(cluster):
    return Importer(cluster)


def succeeds(cluster, *words):
    child = cluster.spawn(*words)
    child.communicate(timeout=60)
    return child.returncode == 0


def exported(into, *flags):
    into.cluster.run("export", into.name, *flags, "-o", "out.jsonl")
    return [json.loads(line)["id"] for line in Path("out.jsonl").read_text().splitlines()]


def test_an_address_that_a_vendor_adds_to_an_exported_load_file_is_withheld(into):
    into.read("in.csv", "id,text,to\nA,x,al@acme.com\nB,y,bob@firm.com\nC,z,cy@acme.com\n")
    into.cluster.run("export", into.name, "-o", "P.dat")
    cell = "al@acme.com; Bob Roe <bob@firm.com>"
    into.read("P.dat", Path("P.dat").read_bytes().decode().replace("al@acme.com", cell), "--replace")
    assert exported(into, "--withhold=to=bob@firm.com") == ["C"]


@pytest.mark.parametrize("cell", ["bob@firm.com (Roe, Bob)", "Bob Roe/HOU/ECT (bob@firm.com)"])
def test_an_author_with_a_name_is_withheld_by_his_address(into, cell):
    into.read("in.csv", f'id,text,Author\nA,x,Bob <bob@firm.com>\nB,y,"{cell}"\nC,z,Cy <cy@acme.com>\n')
    assert exported(into, "--withhold=author=bob@firm.com") == ["C"]


def test_the_same_jsonl_again_erases_no_text(into):
    first = {"id": "A", "text": "native", "ocr_text": "natlve"}
    content = jsonl(first, {"id": "B", "text": "", "ocr_text": "rig the bids"})
    before = into.read("in.jsonl", content)
    assert into.read("in.jsonl", None, "--replace") == before


@pytest.mark.parametrize("file", ["out.csv", "out.dat"])
def test_an_export_without_texts_overwrites_no_text(cluster, file):
    name = "ocr_text"
    cases = collection_of(cluster, {name: "boolean"}, {"text": "rig the bids", name: True})
    cluster.run("export", cases.name, "--all-attributes", "--no-text", "-o", file)
    succeeds(cluster, "import", cases.name, file, "--replace")
    assert documents(cluster, cases.name)["a"]["text"] == "rig the bids"


def test_the_zone_of_an_unused_time_moves_no_date(into):
    content = "id,text,Date Sent,Time Sent (UTC)\nA,x,2001-12-07 19:14,01:14\n"
    found = into.read("in.csv", content, "--time-zone=America/Chicago")
    assert found["A"]["date_sent"] == "2001-12-08T01:14:00.000Z"


def test_a_time_in_gmt_completes_a_day_in_utc(into):
    found = into.read("in.csv", "id,text,Date Sent (UTC),Time Sent (GMT)\nA,x,2001-12-07,16:14\n")
    assert found["A"]["date_sent_utc"] == "2001-12-07T16:14:00.000Z"


@pytest.mark.parametrize("file", ["_vol2.dat", "_Inbox/1.eml", "_Inbox/1", ".Sent/cur/1.host:2,S", "_1.txt"])
def test_a_folder_loses_no_file_with_an_underscore(into, file):
    save("in/vol1.csv", "id,text\nA,x\n")
    content = dat(["id", "text"], ["B", "y"]) if file.endswith("dat") else "From: a@x.com\nSubject: s\n\ny\n"
    save(f"in/{file}", content)
    if succeeds(into.cluster, "import", into.name, "in", "--create"):
        assert len(documents(into.cluster, into.name)) == 2


@pytest.mark.parametrize("unit, day", [("excel", 37232), ("unix-seconds", 1007683200)])
def test_a_time_completes_a_day_that_is_a_number(into, unit, day):
    content = f"id,text,Date Sent,Time Sent\nA,x,{day},22:14:00\n"
    found = into.read("in.csv", content, f"--date-numbers={unit}", "--time-zone=America/New_York")
    assert found["A"]["date_sent"] == "2001-12-08T03:14:00.000Z"


@pytest.mark.parametrize("column, cell", [("Text", "Y"), ("text", "Y"), ("Extracted Text", "")])
def test_an_overlay_without_texts_overwrites_none(into, column, cell):
    before = into.read("in.csv", "id,text\nA,Hold the price\n")
    words = [save("overlay.csv", f"id,{column},Hot\nA,{cell},Y\n"), "--replace", "--no-text"]
    assert "--ignore" in into.cluster.refuse("import", into.name, "--create", *words)
    assert into.read(words[0], None, *words[1:], f"--ignore={column}") == {"A": before["A"] | {"hot": True}}


def test_another_column_supplies_the_text_of_an_empty_file(into):
    for name, text in [("a", "\r\n"), ("b", "native"), ("ocr", "scanned")]:
        save(f"T/{name}.txt", text)
    found = into.read(
        "in.csv", "id,Text Path,OCRPath\nA,T/a.txt,T/ocr.txt\nB,T/b.txt,T/ocr.txt\nC,T/a.txt,\n"
    )
    assert [it["text"] for it in found.values()] == ["scanned", "native", "\r\n"]
    assert into.read("in.csv", None, "--replace") == found


@pytest.mark.parametrize("column, cell", [("OCRPath", "OCR/a.txt"), ("OCRPath", "N/A"), ("OCR Text", "N/A")])
def test_an_empty_file_stays_the_text_if_no_other_can_be_read(into, column, cell):
    found = into.read("in.csv", f"id,Text Path,{column}\nA,{save('T/empty.txt', '')},{cell}\n")
    assert found["A"]["text"] == ""


def test_a_second_text_file_is_neither_dropped_nor_undone(into):
    table = f"id,Text Path,OCRPath\nA,{save('T/empty.txt', '')},T/ocr.txt\n"
    save("T/ocr.txt", "Café".encode("cp1252"))
    assert "encoding" in into.refuse("in.csv", table)
    assert into.read("in.csv", None, "--encoding=windows-1252")["A"]["text"] == "Café"
    assert into.read("in.csv", table.replace("ocr.txt", "lost.txt"), "--replace")["A"]["text"] == "Café"


def test_an_overlay_that_is_no_table_overwrites_no_text_either(into):
    into.read("in.csv", "id,text\nA,Hold the price\n")
    file = save("overlay.jsonl", jsonl({"id": "A", "Text": "Y"}))
    assert "--ignore" in into.cluster.refuse("import", into.name, file, "--replace", "--no-text")
