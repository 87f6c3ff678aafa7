"""A value is read as it was meant, wherever it is in its file, or else it is refused or marked."""

import base64
from decimal import Decimal
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import TIMEOUT_S
from test_import_loses_nothing import HEADERS, HTML, multipart
from test_import_ordinary_files import Importer, jsonl, save
from test_load_files import dat, documents


@pytest.fixture
def into(cluster):
    return Importer(cluster)


@pytest.mark.parametrize("file", ["in.dat", "in.csv", "in.jsonl"])
@pytest.mark.parametrize(
    "text, encoding", [("взятка", "windows-1251"), ("José", "macintosh"), ("Čech", "windows-1250")]
)
def test_an_older_encoding_must_be_named_however_late_it_shows(into, file, text, encoding):
    rows = [["A1", "it’s " + "plain " * 100_000], ["A2", text]]
    table = [["id", "text"], *rows]
    content = {
        "in.dat": dat(*table).replace("þ", "\x01"),
        "in.csv": "".join(f"{id},{text}\n" for id, text in table),
        "in.jsonl": "".join(f'{{"id": "{id}", "text": "{text}"}}\n' for id, text in rows),
    }[file]
    assert "--encoding" in into.refuse(file, content.encode(encoding).replace(b"\x01", b"\xfe"))
    assert into.read(file, None, "--encoding", encoding)["A2"]["text"] == text


def test_a_table_that_does_not_fit_the_named_encoding_is_refused(into):
    content = "id,text\nA1,価格".encode("shift_jis") + b"\x89\n"
    assert "not Shift_JIS throughout" in into.refuse("in.csv", content, "--encoding=shift_jis")


def test_naming_utf16_leaves_the_files_in_utf8_alone(into):
    save("A1.txt", "Hold the price".encode("utf-16-le"))
    save("A2.txt", "Rig the bids")
    found = into.read("in.csv", "id,text_path\nA1,A1.txt\nA2,A2.txt\n", "--encoding=utf-16le")
    assert [it["text"] for it in found.values()] == ["Hold the price", "Rig the bids"]


def western_volume(text):
    save("A.txt", text)
    return save("in.dat", dat(["id", "text_path"], ["A", "A.txt"]).lstrip("\ufeff").encode("windows-1252"))


@pytest.mark.parametrize(
    "content",
    [
        "Müller rigs".encode("utf-16-le"),
        "Müller rigs für José".encode()[:-1],
        "Müller für".encode() + b"\xff.",
    ],
    ids=["utf16", "cut", "stray byte"],
)
def test_the_encoding_that_a_load_file_needs_garbles_no_unicode_text(into, content):
    said = into.refuse(western_volume(content), None, "--encoding=windows-1252")
    assert "A.txt" in said and "--text-encoding" in said


@pytest.mark.parametrize(
    "text, encoding",
    [("José", None), ("«\xa0été\xa0» à Nîmes", None), ("Müller", "utf-16le"), ("Mü\0ller", "windows-1252")],
)
def test_texts_have_the_encoding_of_their_load_file_unless_they_get_their_own(into, text, encoding):
    flags = ["--encoding=windows-1252", *[f"--text-encoding={encoding}"] * bool(encoding)]
    assert into.read(western_volume(text.encode(encoding or "cp1252")), None, *flags)["A"]["text"] == text


@pytest.mark.parametrize("text", ["„Gruß“ Hans", "“CAFÉ” deal", "“IRMÃ”", "«\xa0ÉTÉ\xa0» NESTLÉ® CAFÉ™ Fuß…"])
def test_a_text_is_read_in_the_named_encoding_although_some_of_it_passes_for_utf8(into, text):
    assert (
        into.read(western_volume(text.encode("cp1252")), None, "--encoding=windows-1252")["A"]["text"] == text
    )


def test_a_stray_byte_is_refused_in_a_text_that_is_said_to_be_utf8(into):
    volume = western_volume("Müller für".encode() + b"\xff.")
    assert "A.txt: it is not UTF-8" in into.refuse(
        volume, None, "--encoding=windows-1252", "--text-encoding=utf-8"
    )


def test_the_first_record_need_not_have_a_text(into):
    records = [{"id": "A1"}, {"id": "A2", "extracted_text": "Hold"}, {"id": "A3", "text": "Rig"}]
    assert list(into.read("in.jsonl", jsonl(*records)).values()) == [
        {"text": it} for it in ["", "Hold", "Rig"]
    ]


@pytest.mark.parametrize("form", ['"tracking": %s', '"attributes": {"tracking": %s}'])
def test_a_keyword_keeps_all_digits_of_a_number(into, form):
    numbers = ["9400111899223197428490", "9400111899223197428491", "1.10", "1.00000000000000000001", "7"]
    lines = "".join(f'{{"id": {id}, {form % number}}}\n' for id, number in enumerate(numbers))
    assert [
        it["tracking"] for it in into.read("in.jsonl", lines, "--kind=tracking=keyword").values()
    ] == numbers


def test_a_number_of_parquet_gains_and_loses_no_digits(into):
    rate, long = pa.array([0.1], pa.float32()), [Decimal("0.12345678901234567891")]
    pq.write_table(pa.table({"id": ["a"], "rate": rate, "long": long}), "in.parquet")
    assert "too many digits" in into.refuse("in.parquet", None, "--kind=rate=keyword", "--kind=long=keyword")
    assert into.read("in.parquet", None, "--kind=rate=keyword", "--ignore=long")["a"]["rate"] == "0.1"


@pytest.mark.parametrize("flags", [[], ["--time-zone=America/Chicago"]])
@pytest.mark.parametrize(
    "columns, cells",
    [
        ("Date Sent UTC,Date Sent Local,Time Zone", "2001-12-07 22:14,2001-12-07 16:14,America/Chicago"),
        ("DateSentUTC,Time Zone", "2001-12-07 22:14,America/Chicago"),
        ("Date Sent (UTC-05:00),Date Read (Asia/Tokyo)", "2001-12-07 17:14,2001-12-08 07:14"),
        ("Date Sent,Time Sent (GMT+1)", "2001-12-07,23:14"),
        ("Date,Time,Date UTC,Time UTC,Time Zone", "2001-12-07,16:14,2001-12-07,22:14,America/Chicago"),
    ],
)
def test_a_zone_in_the_name_of_a_column_counts_for_that_column(into, columns, cells, flags):
    found = into.read("in.csv", f"id,text,{columns}\nA1,x,{cells}\n", *flags)["A1"]
    assert {it for name, it in found.items() if name.startswith("date")} == {"2001-12-07T22:14:00.000Z"}


@pytest.mark.parametrize("zone", ["(JST)", "IST", "(Pacific Time)", "AEST"])
def test_the_bare_name_of_a_zone_in_that_of_a_column_is_refused(into, zone):
    assert "--time-zone" in into.refuse("in.csv", f"id,text,Date Sent {zone}\nA1,x,2001-12-07 17:14\n")


def test_a_time_beside_it_moves_no_date_of_a_salvage(into):
    attributes = {"date_sent": "2001-12-08T00:00:00.000Z", "time_sent": "19:14"}
    assert into.read("in.jsonl", jsonl({"id": "a", "attributes": attributes})) == {
        "a": {"text": "", **attributes}
    }


@pytest.mark.parametrize(
    "subject, charset",
    [("报价单", "gb2312"), ("Łapówka", "iso-8859-2"), ("価格", "shift_jis"), ("가격", "euc-kr")],
)
@pytest.mark.parametrize("is_named", [True, False])
def test_a_raw_subject_is_read_in_the_charset_of_its_body_and_is_marked(into, subject, charset, is_named):
    part = f"Content-Type: text/plain; charset={charset}\n".encode() * is_named + b"\nHello"
    message = HEADERS + f"Subject: {subject}\n".encode(charset) + multipart(b"mixed", part)
    [found] = into.read("in.eml", message).values()
    assert found["text_missing"] and (found["subject"] == subject or not is_named)


@pytest.mark.parametrize("word", [b"unicode-1-1-utf-7?Q?Verz+APY-gerung", b"iso-8859-1?Q?Verz=C3=B6gerung"])
def test_an_encoded_word_is_read_as_a_body_is(into, word):
    [found] = into.read("in.eml", HEADERS + b"Subject: =?%s?=\n\nHello" % word).values()
    assert found["subject"] == "Verzögerung" and not found["text_missing"]


@pytest.mark.parametrize("charset", ["utf-8", "shift_jis", "iso-2022-jp", "euc-jp", "utf-16"])
def test_a_files_name_may_be_cut_into_pieces_anywhere(into, charset):
    name = '価格; "表".txt'
    raw = name.encode(charset)
    word = f"=?{charset}?B?{base64.b64encode(raw).decode()}?="
    forms = [f'filename*1="{word[at:]}";\n filename*0="{word[:at]}"' for at in range(1, len(word))] + [
        f"filename=x; filename*0*={charset}'ja'{quote(raw[:at])};\n\tfilename*1*={quote(raw[at:])}"
        for at in range(len(raw))
    ]
    parts = [f"Content-Disposition: attachment; {form}\n\nHello".encode() for form in forms]
    message, *attachments = into.read("in.eml", HEADERS + multipart(b"mixed", *parts)).values()
    assert [it["file_name"] for it in attachments] == [name] * len(forms) and not message["text_missing"]


def test_everyone_whom_the_headers_name_is_found(into):
    people = b'Sender: aide@x.com\nReply-To: home@x.com\nResent-To: rival@y.com\nTo: "john smith"@x.com\n'
    inline = b"Content-Disposition: inline; filename=kickbacks.txt\n\nA list"
    [found] = into.read("in.eml", HEADERS + people + multipart(b"mixed", b"\nHello", inline)).values()
    assert all(it in found["text"] for it in ["aide@x.com", "home@x.com", "rival@y.com", "kickbacks.txt"])
    assert found["to"] == ['"john smith"@x.com']


UNREAD = {
    "open comment": HTML + b"Hello <!-- Shred it <p>now</p> <!-- footer --> Bye",
    "open quote": HTML + b'<p class="a>Shred the pipe of 12" now</p> Bye',
    "open link": HTML + b'<a href="x>Shred it <br ">Bye</a>',
    "path": b"Content-Type: text/calendar\n\nBEGIN:VCALENDAR\nDESCRIPTION:See C:\\notes\nEND:VCALENDAR\n",
    "kept elsewhere": multipart(
        b"mixed", b"\nHi", b"Content-Disposition: attachment\nX-Apple-Content-Length: 9\n"
    ),
    "encrypted": b"\n-----BEGIN PGP MESSAGE-----\n\nhQEMA\n-----END PGP MESSAGE-----\n",
    "Mac Roman": "\nJosé was here".encode("mac_roman"),
}


@pytest.mark.parametrize("rest", UNREAD)
def test_mail_with_words_that_were_not_read_is_marked(into, rest):
    assert any(it["text_missing"] for it in into.read("in.eml", HEADERS + UNREAD[rest]).values())


def test_a_date_may_name_any_zone_that_has_one_meaning(into):
    [found] = into.read("in.eml", b"Date: Sat, 8 Dec 2001 06:14:00 HKT\n\nHello").values()
    assert found["sent"] == "2001-12-07T22:14:00.000Z"


@pytest.mark.parametrize("zone", ["IST", "(IST)", "ist"])
@pytest.mark.parametrize("offset, sent", [("+05:30", "2001-12-07T04:30:00.000Z"), ("", None)])
def test_mail_with_an_ambiguous_zone_loses_no_date_unasked(into, zone, offset, sent):
    said = into.refuse("a.eml", f"From: a@x.com\nDate: Fri, 7 Dec 2001 10:00:00 {zone}\n\nHold it.\n")
    assert "a.eml" in said and "--read-as 'sent:IST=" in said
    [found] = into.read("a.eml", None, f"--read-as=sent:IST={offset}").values()
    assert found.get("sent") == found.get("family_date") == sent


@pytest.mark.parametrize(
    "written", ["Fri, 7 Dec 2001 23:14:00", "2001-12-07T23:14:00", "Fri Dec  7 23:14:00 2001"]
)
def test_a_time_without_a_zone_is_not_taken_for_utc(into, written):
    child = into.cluster.spawn(
        "import", into.name, save("a.eml", f"Date: {written}\n\nHold it.\n"), "--create"
    )
    summary, remarks = child.communicate()
    assert "dates will miss 1 message" in summary and "a.eml" in remarks and "--time-zone" in remarks
    assert ["sent" in it for it in documents(into.cluster, into.name).values()] == [False]
    [found] = into.read("a.eml", None, "--time-zone=America/Chicago", "--replace").values()
    assert found["sent"] == found["family_date"] == "2001-12-08T05:14:00.000Z"


def test_an_impossible_offset_of_a_zone_is_refused(into):
    assert "offset" in into.refuse("a.eml", "Date: 7 Dec 2001 10:00 BST\n\nHold\n", "--read-as=sent:BST=+60")


def test_mail_with_a_malformed_date_gets_one_or_is_named(into):
    found = into.read("a.eml", "Date: 7 Dec 2001 10:00 +-0500\n\nHold\n", "--rejects=rejects.jsonl")
    assert [it["sent"] for it in found.values()] == ["2001-12-07T15:00:00.000Z"]


@pytest.mark.parametrize("outer", ["", "From: a@x.com\nContent-Type: message/rfc822\n\n"])
@pytest.mark.parametrize("date", ["31 Feb 2001 10:00 +0000", "03/04/2001 10:00", "7 Dec 2001 10:00 0530"])
def test_mail_whose_date_has_no_single_reading_is_imported_and_named(into, date, outer):
    file = save("a.eml", f"{outer}Date: {date}\n\nHold\n")
    process = into.cluster.spawn("import", into.name, file, "--create")
    summary, said = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0 and "Ranges of dates will miss 1 message," in summary
    assert said.count(f'message a.eml: the date "{date}"') == 1
