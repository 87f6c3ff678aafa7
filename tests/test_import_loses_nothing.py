"""What `import` is given is searchable, or marked with `text_missing`, or set aside and named."""

import base64
import binascii
import datetime
import json
import re
import resource
import uuid
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import TIMEOUT_S
from test_load_files import dat, documents, rejects

HEADERS = b"From: ann@x.com\nDate: Fri, 7 Dec 2001 13:14:00 -0600\n"
ENVELOPE = b"From ann@x.com Fri Dec  7 13:14:00 2001\n"
HTML = b"Content-Type: text/html\n\n"
BASE64 = b"Content-Transfer-Encoding: base64\n\n"
SHRED = base64.encodebytes(b"Shred the ledgers. ok")


@pytest.fixture
def name():
    return uuid.uuid4().hex


@pytest.fixture
def imported(cluster, name):
    """Imports one file, and gives its documents in the order of their ids."""

    def run(file, content, *flags):
        Path(file).parent.mkdir(parents=True, exist_ok=True)
        Path(file).write_bytes(content)
        cluster.run("import", name, Path(file).parts[0], "--create", *flags)
        return list(documents(cluster, name).values())

    return run


def words(family):
    return " ".join(re.findall(r"\w+", " ".join(it["text"] for it in family).lower()))


def multipart(kind, *parts, boundary=b"B", is_closed=True):
    body = b"".join(b"--%s\n%s\n" % (boundary, part) for part in parts) + b"--%s--\n" % boundary * is_closed
    return b"Content-Type: multipart/%s; boundary=%s\n\n%s" % (kind, boundary, body)


def attached(kind, content):
    headers = b"Content-Type: %s\nContent-Disposition: attachment; filename=memo\n" % kind
    return headers + BASE64 + base64.encodebytes(content)


def uuencoded(file, content):
    return b"begin 644 %s\n%s`\nend\n" % (file, binascii.b2a_uu(content))


@pytest.mark.parametrize("file", ["U.S. v. Lay", "Acme Inc.", "Sent.mbx", "new/Inbox", "all.eml"])
def test_a_mailbox_is_split_whatever_its_name(imported, file):
    assert len(imported(f"profile/{file}", (ENVELOPE + HEADERS + multipart(b"mixed", b"\nHello")) * 3)) == 3


def test_a_sentence_that_begins_with_from_does_not_cut_a_message(imported):
    first = ENVELOPE + HEADERS + b"\nMinutes\n\nFrom the meeting\nDate: Friday\nShred it.\n\n"
    found = imported("in.mbox", first + ENVELOPE + HEADERS + b"\nLunch?\n")
    assert len(found) == 2 and "minutes from the meeting date friday shred it" in words(found)


def test_an_attached_message_with_an_envelope_does_not_make_a_mailbox(imported):
    inner = b"Content-Type: message/rfc822\n\n" + ENVELOPE + HEADERS + b"\nShred it"
    family = imported("in.eml", ENVELOPE + HEADERS + multipart(b"mixed", b"\nHello", inner, b"\nBye"))
    assert [it["is_attachment"] for it in family] == [False, True] and family[0]["text"].endswith("Bye")


SECRET = attached(b"text/plain", b"Shred the ledgers")
BODIES = {
    "div": HTML + b"<div>Ken<div>Shred the ledgers</div></div>",
    "cells": HTML + b"<table><tr><td>Shred</td><td>the</td><td>ledgers</td></tr></table>",
    "list": HTML + b"<ul><li>Ken<li>Sh<b>red</b><br class=''>the ledgers</ul>",
    "comment": HTML + b"<p>Ken</p><!--- body ---><p>Shred the ledgers</p>",
    "head": HTML + b"<html><head><title>Memo</title><body>Shred the ledgers",
    "less than": HTML + b"<p>If it is < 5, shred the ledgers</p>",
    "stub": multipart(b"alternative", b"\nThis needs HTML.", HTML + b"Shred the ledgers"),
    "empty stub": multipart(b"alternative", b"\n", HTML + b"Shred the ledgers"),
    "not closed": multipart(b"mixed", b"\nSee the memo.", SECRET, is_closed=False),
    "inner not closed": multipart(
        b"mixed", multipart(b"related", b"\nHi", boundary=b"I", is_closed=False), SECRET
    ),
    "quoted boundary": multipart(b"mixed", b"\nYou wrote:\n> --B--", SECRET),
    "other boundary": multipart(b"mixed", SECRET).replace(b"boundary=B", b"boundary=C"),
    "after the end": multipart(b"mixed", b"\nHi") + b"Shred the ledgers\n",
    "before a footer": BASE64 + SHRED + b"\n-----\nThis is confidential.\n",
    "in a footer": BASE64 + base64.encodebytes(b"Hi") + b"Shred\nthe ledgers\n",
    "bad escape": b"Content-Transfer-Encoding: quoted-printable\n\na == b. Sh=\nred the=20ledgers",
    "utf-16": multipart(b"mixed", attached(b"text/plain", "Shred the ledgers".encode("utf-16"))),
    "no blank line": b"Shred the ledgers\n\nKen\n",
    "like a header": b"Note: shred the ledgers\ntoday\n\nKen\n",
    "stray header": b"To: a@x.com,\nb@x.com\n" + BASE64 + SHRED,
    "uuencoded": b"\nSee the memo.\n" + uuencoded(b"memo.txt", b"Shred the ledgers"),
}


@pytest.mark.parametrize("flaw", BODIES)
def test_the_words_of_a_flawed_message_are_found(imported, flaw):
    family = imported("in.eml", HEADERS + BODIES[flaw])
    assert " shred the ledgers" in words(family) and not any(it["text_missing"] for it in family)


def test_an_alternative_that_says_the_same_is_not_repeated(imported):
    body = multipart(b"alternative", b"\nShred it.", HTML + b"<style>p {}</style><p>Shred <b>it</b></p>")
    assert words(imported("in.eml", HEADERS + body)).endswith("0600 shred it")


@pytest.mark.parametrize(
    "body, word",
    [
        (multipart(b"mixed", attached(b"text/csv", "Müller,5000".encode("cp1252"))), "müller"),
        (b"Content-Type: text/plain; charset=default\n\nPay M\xfcller", "müller"),
        (b"Content-Type: text/plain; charset=utf-8\n\nPay M\xfcller", "müller"),
        (b"Subject: Pay M\xfcller\n\n", "müller"),
        (HTML + '<meta charset="windows-1251"><p>взятка</p>'.encode("cp1251"), "взятка"),
        ("\nЭто была взятка, и все об этом знали".encode("cp1251"), "взятка"),
    ],
    ids=["none", "unknown", "wrong", "header", "meta", "guessed"],
)
def test_text_without_a_usable_charset_is_decoded(imported, body, word):
    assert word in words(imported("in.eml", HEADERS + body))


UNREADABLE = {
    "pdf": multipart(b"mixed", b"\nHi", attached(b"application/pdf", b"%PDF"), is_closed=False),
    "uuencoded": b"\nSee the memo.\n" + uuencoded(b"memo.doc", b"\xd0\xcf\x11\xe0"),
    "bad bytes": b"Content-Type: text/plain; charset=shift_jis\n\n\x82\xa0\x82\xff",
    "pasted part": b"\nHe sent this:\n\n" + SECRET,
    "spoilt base64": BASE64 + b"U2hy ZWQg dGhl IGxl ZGdl cnM=\n",
    "open comment": HTML + b"Ken <!-- Shred the ledgers",
    "deep": (b"Content-Type: message/rfc822\n\n" + HEADERS) * 300 + b"\nShred",
}


@pytest.mark.parametrize("flaw", UNREADABLE)
def test_what_cannot_be_read_is_marked(imported, flaw):
    assert any(it["text_missing"] for it in imported("in.eml", HEADERS + UNREADABLE[flaw]))


def test_a_byte_order_mark_hides_no_header(imported):
    assert imported("in.eml", b"\xef\xbb\xbf" + HEADERS + b"\nHello")[0]["from"] == "ann@x.com"


@pytest.mark.parametrize(
    "file, content",
    [
        ("in.eml", HEADERS + b"\nShred it\n"),
        ("in.mbox", ENVELOPE + HEADERS + b"\nShred it\n"),
        ("in.dat", dat(["id", "text"], ["1", "Shred it"]).replace("\r", "").encode()),
    ],
    ids=["eml", "mbox", "dat"],
)
def test_lines_may_end_in_a_carriage_return_alone(imported, file, content):
    assert words(imported(file, content.replace(b"\n", b"\r"))).endswith("shred it")


def test_the_lines_of_a_term_list_may_end_in_a_carriage_return_alone(cluster, empty):
    empty.write([{"id": "a", "text": "price"}, {"id": "b", "text": "bid"}])
    Path("terms.txt").write_bytes(b"price\rbid\r")
    assert json.loads(cluster.run("search", empty.name, "--term-list=terms.txt", "--json"))["count"] == 2


def test_a_date_is_right_or_absent(imported):
    dates = {
        "Fri, 7 Dec 2001 23:14 EST": "2001-12-08T04:14",
        "Fri, 7 Dec 2001 23:14:00 est": "2001-12-08T04:14",
        "Fri, 7 Dec 2001 23:14:00 GMT-0600": "2001-12-08T05:14",
        "Fri, 7 Dec 2001 11:14:00 PM -0600": "2001-12-08T05:14",
        "Friday, December 7, 2001 12:14 AM": "2001-12-07T00:14",
        "7 Dec 01 23:14:00 +0530 (IST)": "2001-12-07T17:44",
        "Fri Dec  7 23:14:00 PST 2001": "2001-12-08T07:14",
        "7 Dec 2001 23:14:00 IST": "",
        "7 Dec 2001 23:14:00 +-0500": "2001-12-08T04:14",
        "Fri, 07 Jun 0102 08:46:41 +0900": "2002-06-06T23:46",
        "7 Dec 2001 23:14:00 0530": "",
        "31 Feb 2001 10:00:00 +0000": "",
        "03/04/2001 10:00": "",
    }
    mailbox = b"".join(ENVELOPE + f"Date: {it}\nSubject: {it}\n\n".encode() for it in dates)
    found = imported("in.mbox", mailbox, "--read-as=sent:IST=", "--time-zone=UTC")
    assert {re.match("Date: (.*)", it["text"])[1]: it.get("sent", "")[:16] for it in found} == dates


def digest(size):
    return multipart(b"digest", *[b"\nFrom: a@x\n\nhello"] * size)


@pytest.mark.parametrize(
    "body, accounted",
    [
        (b"Content-Type: message/rfc822\n" + BASE64 + base64.encodebytes(HEADERS + digest(20_000)), 20_002),
        (b"References: <" + b"x" * 200_000 + b">\n" + digest(20_000), 20_001),
        (digest(1_500_000), 1),
    ],
    ids=["encoded", "long thread", "countless"],
)
def test_no_message_exhausts_the_memory(cluster, name, body, accounted):
    Path("in.eml").write_bytes(HEADERS + body)
    Path("small.eml").write_bytes(HEADERS)
    cluster.run("import", name, "small.eml", "--create")
    command = ["import", name, "in.eml", "--check", "--rejects=rejects.jsonl", "--json"]
    child = cluster.spawn(*command)
    resource.prlimit(child.pid, resource.RLIMIT_DATA, (2 << 30, 2 << 30))
    output, errors = child.communicate(timeout=TIMEOUT_S)
    assert child.returncode == 0, errors
    assert json.loads(output)["records"] == accounted


@pytest.mark.parametrize("rest", ["3,true,Advice\n", '3,true,"Advice"\n4,true,More\n', ""])
@pytest.mark.parametrize("flags", [[], ["--rejects=rejects.jsonl"]])
def test_an_unclosed_quote_swallows_no_rows(cluster, name, rest, flags):
    Path("in.csv").write_text(f'id,privileged,text\n1,false,Hello\n2,false,"Hold the\nprice\n{rest}')
    assert "in.csv, line 3: " in cluster.refuse("import", name, "in.csv", "--create", *flags)


def test_a_misquoted_row_of_one_line_is_set_aside(imported):
    content = b'id,text\r\n1,"a ""b"",\r\nc"\r\n2,"say "hi" now"\r\n3,5" disk\r\n4,"cut'
    found = imported("in.csv", content, "--rejects=rejects.jsonl")
    assert [it["text"] for it in found] == ['a "b",\r\nc', '5" disk']
    assert [it["place"] for it in rejects()] == ["line 4", "line 6"]


@pytest.mark.parametrize(
    "column, cell", [("Full Text", "Shred"), ("OCR_PATH", "1.txt"), ("ExtractedText", "Shred")]
)
def test_the_column_of_texts_is_found_whatever_its_punctuation(imported, column, cell):
    Path("1.txt").write_text("Shred")
    assert imported("in.dat", dat(["BegBates", column], ["A-1", cell]).encode()) == [{"text": "Shred"}]


def test_a_load_file_without_texts_is_refused_unless_that_is_meant(cluster, name, imported):
    Path("in.csv").write_text("id,Body\n1,Shred\n")
    assert "--no-text" in cluster.refuse("import", name, "in.csv", "--create")
    assert imported("in.csv", b"id,Body\n1,Shred\n", "--no-text") == [{"text": "", "body": "Shred"}]


def test_an_ignored_attribute_is_left_out_also_where_it_is_nested(imported):
    record = {"id": "a", "attributes": {"custodian": "lay", "tags": ["hot"]}}
    assert imported("in.jsonl", json.dumps(record).encode(), "--ignore=tags") == [
        {"text": "", "custodian": "lay"}
    ]


def test_a_damaged_page_of_parquet_is_refused(cluster, name):
    table = pa.table({"id": ["a"], "text": ["Shred it"]})
    pq.write_table(table, "in.parquet", compression="none", write_page_checksum=True, write_statistics=False)
    Path("in.parquet").write_bytes(Path("in.parquet").read_bytes().replace(b"Shred", b"Share"))
    assert "checksum" in cluster.refuse("import", name, "in.parquet", "--create")


def test_two_columns_of_parquet_with_one_name_are_refused(cluster, name):
    pq.write_table(pa.table([["a"], ["Shred"], ["Keep"]], names=["id", "text", "text"]), "in.parquet")
    assert "two columns are named" in cluster.refuse("import", name, "in.parquet", "--create")


def test_a_named_index_that_parquet_has_only_as_a_range_is_refused(cluster, name):
    frame = pd.DataFrame({"id": ["a", "b"]}, pd.RangeIndex(1, 3, name="page"))
    frame.to_parquet("in.parquet")
    assert 'index "page"' in cluster.refuse("import", name, "in.parquet", "--create")
    cluster.run("import", name, "in.parquet", "--create", "--ignore=page")
    frame.to_parquet("whole.parquet", index=True)
    cluster.run("import", name, "whole.parquet", "--create", "--replace")
    assert documents(cluster, name)["b"]["page"] == 2


def test_a_nested_timestamp_in_nanoseconds_is_a_date(cluster, name):
    nested = pa.array([{"sent": datetime.datetime(2001, 12, 7)}], pa.struct({"sent": pa.timestamp("ns")}))
    pq.write_table(pa.table({"id": ["a"], "attributes": nested}), "in.parquet")
    cluster.run("import", name, "in.parquet", "--create")
    assert documents(cluster, name)["a"]["sent"] == "2001-12-07T00:00:00.000Z"


@pytest.mark.parametrize("target", ["in.jsonl", "link", "notes.txt", "mail/1.eml", "mail/rejects.jsonl"])
def test_the_list_of_rejects_destroys_no_other_file(cluster, name, target):
    Path("mail").mkdir()
    files = {"in.jsonl": b'{"id": "a"}\n', "notes.txt": b"Mine", "mail/1.eml": HEADERS}
    for file, content in files.items():
        Path(file).write_bytes(content)
    Path("link").symlink_to("in.jsonl")
    assert "--rejects would" in cluster.refuse(
        "import", name, "in.jsonl", "mail", "--create", "--rejects", target
    )
    assert {file: Path(file).read_bytes() for file in files} == files


def test_a_check_keeps_the_list_of_rejects(cluster, empty):
    Path("in.jsonl").write_text("{}\n")
    cluster.run("import", empty.name, "in.jsonl", "--rejects=rejects.jsonl")
    Path("in.jsonl").write_text('{"id": "a"}\n')
    cluster.run("import", empty.name, "in.jsonl", "--rejects=rejects.jsonl", "--check")
    assert len(rejects()) == 1
