"""An ordinary file imports as a clean one does. One with two readings is refused before any write."""

import base64
import datetime
import decimal
import json
import uuid
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

from test_load_files import dat, documents, kinds, rejects


class Importer:
    """Imports into a new collection."""

    def __init__(self, cluster):
        self.cluster, self.name = cluster, uuid.uuid4().hex

    def read(self, file, content=None, *flags):
        self.cluster.run("import", self.name, save(file, content), "--create", *flags)
        return documents(self.cluster, self.name)

    def refuse(self, file, content=None, *flags):
        said = self.cluster.refuse("import", self.name, save(file, content), "--create", *flags)
        assert self.name not in self.cluster.run("collection", "list")
        return said

    def column(self, heading, cells, *flags):
        """The kind and the values that the one attribute of a load file gets."""
        found = self.read("in.dat", column(heading, cells), *flags)
        name, kind = min(kinds(self.cluster, self.name).items())
        return kind, [it.get(name) for it in found.values()]


@pytest.fixture
def importer(cluster):
    return Importer(cluster)


def save(file, content):
    if content is not None:
        Path(file).parent.mkdir(parents=True, exist_ok=True)
        Path(file).write_bytes(content.encode() if isinstance(content, str) else content)
    return file


def column(heading, cells):
    return dat(["BegBates", heading, "Text"], *([f"A{n:05}", cell, "x"] for n, cell in enumerate(cells)))


def jsonl(*records):
    return "".join(json.dumps(record) + "\n" for record in records)


def day(text, time="00:00"):
    return f"{text}T{time}:00.000Z"


DECEMBER, MARCH = day("2001-12-07"), day("2000-03-14")
COLUMNS = {
    "placeholders": (
        "Date Sent",
        ["12/07/2001", "3/14/2000", "N/A", "00/00/0000 00:00"],
        "date",
        [DECEMBER, MARCH, None, None],
    ),
    "day first": ("When", ["07.12.2001", "14.03.2000"], "date", [DECEMBER, MARCH]),
    "month names": ("When", ["7 Dec 2001", "March 14, 2000"], "date", [DECEMBER, MARCH]),
    "zone": ("When", ["12/13/2001 8:14 AM EST"], "date", [day("2001-12-13", "13:14")]),
    "packed": ("DATESENT", ["20011207", "00000000"], "date", [DECEMBER, None]),
    "no dates yet": ("Date Sent", ["N/A"], "date", [None]),
    "thousands": ("Size", ["1,200", "2,000,000", " 900 ", "NULL"], "integer", [1200, 2_000_000, 900, None]),
    "german": ("Size", ["1.200", "3.000,00"], "integer", [1200, 3000]),
    "pandas": ("Weight", ["12.0", "nan", "1e+03"], "integer", [12, None, 1000]),
    "bates": ("EndBates", ["0999", "1000", "1001"], "keyword", ["0999", "1000", "1001"]),
    "guarded zeros": ("Box", ['="007"', '="120"'], "keyword", ["007", "120"]),
    "versions": ("Version", ["1.2", "1.10"], "keyword", ["1.2", "1.10"]),
    "family": ("BegAttach", ["17 ", "\u00a017", "N/A"], "keyword", ["17", "17", None]),
    "country": ("Country", ["NA", "DE", "FR"], "keyword", ["NA", "DE", "FR"]),
    "accents": ("Custodian", ["Jose\u0301\u00a0Roe"], "keyword", ["José Roe"]),
    "ones": ("Privileged", ["0", "1", ""], "boolean", [False, True, None]),
    "access": ("Is Priv", ["0", "-1"], "boolean", [False, True]),
    "crosses": ("Privilege", ["X", ""], "boolean", [True, None]),
    "reasons": ("Privilege", ["Work product", "None"], "keyword", ["Work product", "None"]),
    "postgres": ("Hot", ["t", "f"], "boolean", [True, False]),
    "mixed": ("Hot", ["Yes", "0", "#N/A"], "boolean", [True, False, None]),
    "sex": ("Sex", ["F", "F", "M"], "keyword", ["F", "F", "M"]),
    "counts": ("Copies", ["0", "1"], "integer", [0, 1]),
    "folders": (
        "All Paths",
        ["\\\\files\\roe\\; C:\\poe\\"],
        "keywords",
        [["\\\\files\\roe\\", "C:\\poe\\"]],
    ),
    "python lists": ("Issues", ["['a', 'b, c']", "[]"], "keywords", [["a", "b, c"], None]),
    "duckdb lists": ("Issues", ["[a, b]", "[c]"], "keywords", [["a", "b"], ["c"]]),
    "sender": ("EMAILFROM", ["Roe, Bob <Bob@Firm.com>", "Cy Poe"], "keyword", ["bob@firm.com", "Cy Poe"]),
    "recipients": ("CC", ["Bob [bob@firm.com], cy@acme.com"], "keywords", [["bob@firm.com", "cy@acme.com"]]),
    "any column": ("Counsel", ["A <a@x.com>, B <b@x.com>"], "keywords", [["a@x.com", "b@x.com"]]),
    "few addresses": ("Author", ["Cy", "Di", "Bob <b@x.com>"], "keyword", ["Cy", "Di", "b@x.com"]),
    "mentions": ("File", ["Bob <b@x.com>.msg"], "keyword", ["Bob <b@x.com>.msg"]),
    "message ids": ("In-Reply-To", ["<AbC@x.com>"], "keywords", [["<AbC@x.com>"]]),
}


@pytest.mark.parametrize("case", COLUMNS)
def test_a_column_gets_the_kind_and_the_values_that_were_meant(importer, case):
    heading, cells, kind, values = COLUMNS[case]
    assert importer.column(heading, cells) == (kind, values)


# The heading, the cells, of which the last is in doubt, the flags that settle it, and its value then.
DOUBTS = {
    "odd date": ("When", ["2001-12-07", "TBD"], ["--read-as", "when:TBD="], None),
    "order": ("When", ["01/01/2001", "07/12/2001"], ["--dates", "day-first"], DECEMBER),
    "two orders": (
        "When",
        ["13/01/2001", "01/13/2001", "07/12/2001"],
        ["--kind", "when=keyword"],
        "07/12/2001",
    ),
    "short year": ("When", ["7-Dec-01"], ["--years-from", "1950"], DECEMBER),
    "serial": ("Date Sent", ["37232"], ["--date-numbers", "excel"], DECEMBER),
    "foreign": ("Date", ["7. Dezember 2001"], ["--kind", "date=keyword"], "7. Dezember 2001"),
    "unknown zone": ("When", ["2001-12-07 9:00 IST"], ["--kind", "when=keyword"], "2001-12-07 9:00 IST"),
    "mark": ("Size", ["900", "1.200"], ["--thousands", "point"], 1200),
    "fraction": ("Rate", ["12", "12.5"], ["--kind", "rate=keyword"], "12.5"),
    "unit": ("File Size", ["12 KB"], ["--kind", "file_size=keyword"], "12 KB"),
    "money": ("Price", ["$900"], ["--kind", "price=keyword"], "$900"),
    "odd number": ("Weight", ["900", "approx. 12"], ["--read-as", "weight:approx. 12=12"], 12),
    "odd zero": ("Weight", ["900", "1200", "050"], ["--kind", "weight=integer"], 50),
    "redact": ("Privileged", ["Yes", "No", "Redact"], ["--read-as", "privileged:Redact=yes"], True),
    "third number": ("Privileged", ["0", "2"], ["--kind", "privileged=integer"], 2),
    "maybe": ("Responsive", ["Y", "N", "Maybe"], ["--kind", "responsive=keyword"], "Maybe"),
    "escapes": ("Tags", ["a\\;b"], ["--backslashes", "escapes"], ["a;b"]),
    "commas": ("Tags", ["hot, privileged"], ["--list-separator", ","], ["hot", "privileged"]),
}


@pytest.mark.parametrize("case", DOUBTS)
def test_a_cell_in_doubt_is_named_with_the_flag_that_settles_it(importer, case):
    heading, cells, flags, value = DOUBTS[case]
    said = importer.refuse("in.dat", column(heading, cells), "--rejects=rejects.jsonl")
    assert f"in.dat, line {len(cells) + 1}: " in said and json.dumps(cells[-1]) in said
    assert flags[0] in said or case == "two orders"
    assert importer.column(heading, cells, *flags)[1][-1] == value


def test_an_odd_cell_late_in_a_file_stops_the_import_before_any_write(importer):
    cells = ["2001-12-07"] * 5000 + ["soon"]
    assert "line 5002" in importer.refuse("in.dat", column("Sent", cells), "--batch-size=10")
    importer.read("few.dat", column("Sent", cells[:1]))
    assert "line 5002" in importer.cluster.refuse("import", importer.name, "in.dat", "--batch-size=10")
    assert len(documents(importer.cluster, importer.name)) == 1
    assert len(importer.read("in.dat", None, "--rejects=rejects.jsonl")) == 5000
    assert [it["id"] for it in rejects()] == ["A05000"]


def test_each_file_shows_its_own_order_of_day_and_month(importer):
    save("uk.csv", "id,sent,text\nc,07/12/2001,x\nd,14/03/2000,x\n")
    found = importer.read("us.csv", "id,sent,text\na,12/07/2001,x\nb,03/14/2000,x\n", "uk.csv")
    assert [it["sent"] for it in found.values()] == [DECEMBER, MARCH] * 2


def test_a_date_gets_its_time_and_its_zone_from_other_columns(importer):
    rows = "id,DateSent,Time Sent,Time Zone,text\na,2001-07-04,9:14 PM,{},x\nb,2001-07-04,,EST,x\n"
    assert "--time-zone" in importer.refuse("in.csv", rows.format("EST"))
    found = importer.read("in.csv", None, "--time-zone=America/New_York")
    assert [it["datesent"] for it in found.values()] == [day("2001-07-05", "01:14"), day("2001-07-04")]
    assert found["a"]["time_sent"] == "9:14 PM"
    assert (
        Importer(importer.cluster).read("in.csv", rows.format("-04:00"))["a"]["datesent"]
        == found["a"]["datesent"]
    )


def test_the_strings_of_jsonl_are_read_as_cells_are(importer):
    record = {"ID": "a ", "Text": "x", "sent": "2001-12-07 13:14:00", "size": "1200", "matter": "17"}
    record |= {"privileged": 1, "family": "a ", "to": ["Bob <Bob@Firm.com>"]}
    assert importer.read("in.json", jsonl(record).encode("utf-16")) == {
        "a": {
            "text": "x",
            "sent": day("2001-12-07", "13:14"),
            "size": 1200,
            "matter": "17",
            "privileged": True,
            "family": "a",
            "to": ["bob@firm.com"],
            "to_as_written": "Bob <Bob@Firm.com>",
        }
    }


def test_a_record_in_the_form_of_the_api_is_taken_as_it_stands(importer):
    attributes = {"size": "1200", "family": "N/A ", "to": ["Bob <Bob@Firm.com>"], "hot": "yes"}
    found = importer.read("in.jsonl", jsonl({"id": "a ", "text": "a.txt", "attributes": attributes}))
    assert found == {"a ": {"text": "a.txt", **attributes}}


CLEAN = {"A1": {"text": "price | bid; a, b", "size": 1200}, "A2": {"text": "é", "size": 900}}
ROWS = 'A1,1200,"price | bid; a, b"\nA2,900,é\n'
FORMS = {
    "semicolons": 'id;size;text\nA1;1200;"price | bid; a, b"\nA2;900;é',
    "tabs": "id\tsize\ttext\r\nA1\t1200\tprice | bid; a, b\r\nA2\t900\té\r\n".encode("utf-16"),
    "carets": "^Control Number^|^Size^|^Text^\n^A1^|^1200^|^price | bid; a, b^\n^A2^|^900^|^é^\n\x1a",
    "pilcrows": "þidþ¶þsizeþ¶þtextþ\nþA1þ¶þ1200þ¶þprice | bid; a, bþ\nþA2þ¶þ900þ¶þéþ\n".encode("cp1252"),
    "sep line": f"sep=,\nid,size,text\n{ROWS}",
    "titles": f"Export of 7 December,,\nID,4711\n\nid,size,text\n{ROWS}",
    "empty rows and columns": 'id,,size,text,,\nA1,,1200,"price | bid; a, b",,\n,,,,,\n  \nA2,,900,é,,\n',
    "last separator": "id,size,text\n" + ROWS.replace("\n", ",\n"),
    "blanks": ' id , size , text \n A1 , 1200 , "price | bid; a, b" \n A2 , 900 , é \n',
    "thousands": "id,size,text\n" + ROWS.replace("1200", '"1,200"'),
    "row numbers": ',id,size,text\n0,A1,1200,"price | bid; a, b"\n1,A2,900,é\n',
    "joined files": "id,size,text\n" + ROWS.replace("\nA2", "\n\ufeffid,size,text\nA2"),
    "late accent": ("id,size,text\n" + ROWS.replace("\nA2", "\n" * 2_000_000 + "A2")).encode("cp1252"),
}


@pytest.mark.parametrize("form", FORMS)
def test_a_table_is_read_whatever_its_marks(importer, form):
    flags = ["--encoding=windows-1252"] * (form in ["pilcrows", "late accent"])
    assert importer.read("in.csv", FORMS[form], *flags) == CLEAN


@pytest.mark.parametrize(
    "content, complaint",
    [
        ("id,size,text\nA1,900,x\nA2,1,200,\n", "line 3: it has 4 fields"),
        ("id,size,text\nA1,900,x\nTotal,900,\n", "row of sums"),
        ("id,text\n1.23457E+11,x\n", "dropped digits"),
        ("By,Bob\nid,text\nA1,x\n", "--header-line 2"),
        ('id\ttext\nA1\t"Hi" he said\n', "--quote none"),
        ('id,text\nA1,"\\"Hi\\" he said"\n', "--escaped-quotes"),
        ("id,text\nA1,x\n".encode("utf-16-le"), "utf-16le"),
        ("id,text\nA1,Это была взятка\n".encode("cp1251"), "--encoding windows-1251"),
    ],
    ids=["shifted", "sums", "rounded", "titles", "quotes", "spark", "wide", "cyrillic"],
)
def test_a_table_in_doubt_is_refused(importer, content, complaint):
    assert complaint in importer.refuse("in.csv", content)


@pytest.mark.parametrize(
    "content, flags",
    [
        ('By,Bob\nid,text\nA1,"""Hi"" да"\n', ["--header-line=2"]),
        ('id,text\nA1,"\\"Hi\\" да"\n', ["--escaped-quotes"]),
        ('A1:"Hi" да\n', ["--separator=:", "--quote=none", "--columns=id,text"]),
        ('id,text\nA1,"""Hi"" да"\n'.encode("utf-16-be"), ["--encoding=utf-16be"]),
        ('юidю\x14юtextю\nюA1ю\x14ю"Hi" даю\n'.encode("cp1251"), ["--encoding=windows-1251"]),
    ],
    ids=["titles", "spark", "marks", "wide", "cyrillic"],
)
def test_flags_settle_the_form_of_a_table(importer, content, flags):
    assert importer.read("in.dat", content, *flags) == {"A1": {"text": '"Hi" да'}}


@pytest.mark.parametrize(
    "path",
    [
        "Text\\0001\\a1.TXT",
        ' "TEXT/0001/A1.txt" ',
        "..\\TEXT\\0001\\A1.txt",
        "\\vol1\\TEXT\\0001\\A1.txt",
        "D:\\Out\\Old name\\TEXT\\0001\\A1.txt",
        "\\\\files\\out\\VOL1\\TEXT\\0001\\A1.txt",
        "beside it.txt",
    ],
)
def test_a_text_file_is_found_however_its_path_is_written(importer, path):
    for file in ("VOL1/TEXT/0001/A1.txt", "VOL1/DATA/beside it.txt"):
        save(file, "Hold the price")
    found = importer.read("VOL1/DATA/v.dat", dat(["BegBates", "Extracted Text"], ["A1", path]))
    assert found == {"A1": {"text": "Hold the price"}}


@pytest.mark.parametrize("path", ["gone.txt", "VOL2\\TEXT\\1.txt", "TEXT\\1.ocr", "TEXT\\twin.txt"])
def test_a_path_is_never_taken_for_the_text_or_for_another_file(importer, path):
    for file in ("1.txt", "1.ocr", "Twin.txt", "TWIN.txt"):
        save(f"TEXT/{file}", "Another document")
    assert path in importer.refuse("in.dat", dat(["BegBates", "Extracted Text"], ["A1", path]))
    assert importer.read("in.dat", None, "--texts=inline") == {"A1": {"text": path}}


def test_a_text_may_end_in_the_name_of_a_file(importer):
    texts = ["See notes.txt", "See http://x.com/a.txt", "Lunch"]
    found = importer.read("in.dat", dat(["id", "text"], *enumerate(texts)))
    assert [it["text"] for it in found.values()] == texts


def test_text_files_serve_any_format_and_any_column_of_texts(importer):
    save("a.txt", "Hold the price")
    save("b.csv", "id,Text Path,Extracted Text\nb,,Lunch\nc,a.txt,\n")
    found = importer.read("a.jsonl", jsonl({"id": "a", "text_path": "a.txt"}), "b.csv")
    assert [it["text"] for it in found.values()] == ["Hold the price", "Lunch", "Hold the price"]


def test_an_older_encoding_of_text_files_must_be_named_and_spares_unicode(importer):
    text = "来週の会議で価格を決めます。"
    save("1.txt", text.encode())
    save("2.txt", text.encode("cp932"))
    said = importer.refuse("in.dat", dat(["id", "TextPath"], ["a", "1.txt"], ["b", "2.txt"]))
    assert "2.txt" in said and "--encoding Shift_JIS" in said
    assert importer.read("in.dat", None, "--encoding=Shift_JIS") == {"a": {"text": text}, "b": {"text": text}}


@pytest.mark.parametrize("compression", ["snappy", "gzip", "lz4"])
def test_the_logical_types_of_parquet(importer, compression):
    id = uuid.uuid4()
    columns = {
        "id": pa.array([id.bytes], pa.uuid()),
        "date_sent": [datetime.date(2001, 12, 7)],
        "time_sent": pa.array([datetime.time(13, 14)], pa.time64("ns")),
        "opened": pa.array([datetime.time(1, 2, 3, 4000)], pa.time32("ms")),
        "size": pa.array([decimal.Decimal("-1200.00")], pa.decimal128(20, 2)),
        "custodian": [b"Roe"],
        "weight": pa.array([float("nan")], pa.float32()),
        "to": [["Bob@Firm.com", None]],
    }
    pq.write_table(pa.table(columns), "in.parquet", compression=compression)
    assert importer.read("in.parquet") == {
        str(id): {
            "text": "",
            "date_sent": day("2001-12-07", "13:14"),
            "time_sent": "13:14:00",
            "opened": "01:02:03.004",
            "size": -1200,
            "custodian": "Roe",
            "to": ["bob@firm.com"],
        }
    }


@pytest.mark.parametrize(
    "value",
    ["interval 5 minute", "[interval 1 day]", "{'a': 1}", "map {1: 2}", "'\\xff'::blob", "12.5", "[[1]]"],
)
def test_a_type_of_parquet_without_a_counterpart_is_refused_by_name(importer, value):
    duckdb.sql(f"select 'A1' as id, {value} as odd").write_parquet("in.parquet")
    said = importer.refuse("in.parquet")
    assert "odd" in said and "--ignore" in said
    assert importer.read("in.parquet", None, "--ignore=odd") == {"A1": {"text": ""}}


@pytest.mark.parametrize("form", ["parquet", "csv"])
def test_a_partitioned_table_keeps_the_columns_in_its_folders_names(importer, form):
    table = pa.table(
        {"id": ["a", "b"], "text": ["x", "y"], "matter": ["Roe v. Poe/2", None], "year": [2001, 2002]}
    )
    ds.write_dataset(table, "set", format=form, partitioning=["matter", "year"], partitioning_flavor="hive")
    save("set/_SUCCESS", "")
    expected = {"a": {"text": "x", "matter": "Roe v. Poe/2", "year": 2001}, "b": {"text": "y", "year": 2002}}
    assert importer.read("set") == expected
    first, second = Path("set").glob(f"**/*.{form}")
    assert Importer(importer.cluster).read(first, None, second) == expected


@pytest.mark.parametrize(
    "written",
    [
        "Bob Roe, Esq. <Bob@firm.com>",
        "Roe, Bob <bob@firm.com>",
        "Bob [mailto:bob@firm.com]",
        "'bob@firm.com'",
        "Bob Roe (Legal <bob@firm.com>",
    ],
)
def test_the_address_in_a_header_is_found_however_its_name_is_written(importer, written):
    [found] = importer.read("in.eml", f"From: {written}\nTo: {written}; cy@acme.com\n\nHi\n").values()
    assert (found["from"], found["to"]) == ("bob@firm.com", ["bob@firm.com", "cy@acme.com"])


@pytest.mark.parametrize("charset", ["utf-8", "shift_jis", "gb2312"])
def test_a_letter_may_be_split_over_encoded_words(importer, charset):
    raw = "会社 a".encode(charset)
    words = [f"=?{charset}?B?{base64.b64encode(raw[:1]).decode()}?=", f"=?{charset}?q?={raw[1]:02X}?="]
    words.append(f"=?{charset.upper()}?B?{base64.b64encode(raw[2:]).decode()}?=")
    header = "\n ".join(words)
    [found] = importer.read("in.eml", f"From: {header} <a@x.com>\nSubject: {header}\n\nHi\n").values()
    assert found["subject"] == "会社 a" and found["text"].startswith("From: 会社 a <a@x.com>")
    assert not found["text_missing"]


def test_a_column_named_for_an_event_is_one_of_dates_however_few_it_has(importer):
    assert '"Undated"' in importer.refuse("in.dat", column("Sent", ["2001-12-07", "Undated", "Undated"]))


def test_joined_volumes_must_have_the_same_columns(importer):
    first = dat(["id", "text"], ["a", "x"]) + "\ufeff"
    assert "other columns" in importer.refuse("in.dat", first + dat(["text", "id"], ["y", "b"]))
    assert list(importer.read("in.dat", first + dat(["id", "text"], ["b", "y"]))) == ["a", "b"]


@pytest.mark.parametrize("cell", ["", "Y", "#KCURA99DF2F0FEB88420388879F1282A55760#"])
def test_a_stand_in_for_the_text_is_not_the_text(importer, cell):
    save("a.txt", "Lunch")
    rows = ["id", "Text", "Text File"], ["a", cell, '=HYPERLINK("a.txt")']
    assert importer.read("in.dat", dat(*rows)) == {"a": {"text": "Lunch"}}


def test_a_zone_in_a_heading_is_not_taken_for_utc(importer):
    assert "--time-zone" in importer.refuse("in.dat", column("Date Sent (PST)", ["2001-12-07 9:00"]))


def test_the_parts_of_a_table_may_be_empty_or_deep_or_have_floats_for_families(importer):
    save("set/privileged=true/batch/0.csv", "")
    save("set/privileged=true/batch/1.csv", "id,text,family\na,x,1.0\n")
    assert importer.read("set") == {"a": {"text": "x", "family": "1", "privileged": True}}


def test_a_size_that_the_first_volume_lacks_is_still_an_integer(importer):
    assert importer.column("File Size", ["N/A", "N/A"]) == ("integer", [None, None])


def test_text_in_mac_roman_is_not_garbled(importer):
    importer.refuse("in.csv", "id,text\na,José Muñoz était là\n".encode("mac_roman"))


def test_a_damaged_page_of_parquet_is_refused_by_the_name_of_its_file(importer):
    pq.write_table(pa.table({"id": ["a", "b"] * 3}), "in.parquet", compression="none")
    content = bytearray(Path("in.parquet").read_bytes())
    content[12] = 64  # The dictionary now claims 32 values.
    assert "in.parquet" in importer.refuse("in.parquet", bytes(content), "--no-text")
