"""`tideline import` on what a firm is sent: load files, mail, and tables that pandas wrote."""

import json
import mailbox
import os
import shlex
import uuid
from email.message import EmailMessage
from pathlib import Path

import pandas as pd
import pytest


@pytest.fixture
def name():
    return uuid.uuid4().hex


def documents(cluster, name):
    hits = cluster.client().collection(name).ranking(include=["text", "attributes"])
    return {hit.id: {"text": hit.text, **hit.attributes} for hit in hits}


def kinds(cluster, name):
    return cluster.client().collection(name).describe()["attributes"]


def rejects():
    return [json.loads(line) for line in Path("rejects.jsonl").read_text().splitlines()]


def dat(*rows):
    return "".join("\x14".join(f"þ{field}þ" for field in row) + "\r\n" for row in rows)


def production(encoding, *more_rows):
    Path("VOL1/DATA").mkdir(parents=True)
    Path("VOL1/TEXT").mkdir()
    Path("VOL1/TEXT/1.txt").write_text("Hold the price, café", encoding)
    Path("VOL1/TEXT/2.txt").write_text("Lunch?\nYes", "utf-16")
    header = [
        "Control Number",
        "BEGATTACH",
        "Email To",
        "Subject",
        "Date Sent",
        "Pages",
        "Privileged",
        "Text Path",
    ]
    first = [
        "A-1",
        "A-1",
        "a@x.com; b@x.com",
        "Re: þorn®again",
        "12/07/2001 1:14 PM",
        "3",
        "Yes",
        r".\TEXT\1.txt",
    ]
    second = ["A-2", "A-1", "", "a real\r\nbreak", "00/00/0000", "", "N", r"VOL1\TEXT\2.txt"]
    Path("VOL1/DATA/v.dat").write_bytes(dat(header, first, second, *more_rows).encode(encoding))
    return ["VOL1/DATA/v.dat", "--create", "--rename", "BegAttach=family", "--dates", "month-first"]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "cp1252"])
def test_a_load_file_with_its_texts(cluster, name, encoding):
    cluster.run("import", name, *production(encoding), *["--encoding=cp1252"] * (encoding == "cp1252"))
    assert kinds(cluster, name) == {
        "family": "keyword",
        "email_to": "keywords",
        "subject": "text",
        "date_sent": "date",
        "pages": "integer",
        "privileged": "boolean",
    }
    assert documents(cluster, name) == {
        "A-1": {
            "text": "Hold the price, café",
            "family": "A-1",
            "email_to": ["a@x.com", "b@x.com"],
            "subject": "Re: þorn\nagain",
            "date_sent": "2001-12-07T13:14:00.000Z",
            "pages": 3,
            "privileged": True,
        },
        "A-2": {"text": "Lunch?\nYes", "family": "A-1", "subject": "a real\r\nbreak", "privileged": False},
    }


def test_bad_records_are_set_aside_and_the_totals_add_up(cluster, name):
    Path("secret.txt").write_text("not part of the production")
    blank = [""] * 6
    bad = [
        ["B-1", *blank, r"TEXT\9.txt"],
        ["B-2", *blank, r"..\secret.txt"],
        ["B-3", "short"],
        ["", "A-1", *blank],
    ]
    arguments = production("utf-8", *bad, ["A-2", *blank, ""])
    assert "v.dat, line 5: " in cluster.refuse("import", name, *arguments)
    summary = json.loads(cluster.run("import", name, *arguments, "--rejects=rejects.jsonl", "--json"))
    assert [summary[key] for key in ("records", "documents", "replaced", "rejected")] == [7, 2, 1, 4]
    reasons = [
        "no such file",
        "not a .txt file within",
        "2 fields, but there are 8",
        "has no `Control Number`",
    ]
    for line, (reject, reason) in enumerate(zip(rejects(), reasons, strict=True), 5):
        assert reject["place"] == f"line {line}" and reason in reject["reason"]
    assert list(documents(cluster, name)) == ["A-1", "A-2"]


def test_a_text_path_that_names_a_pipe_is_a_bad_record(cluster, name):
    os.mkfifo("pipe.txt")
    Path("in.csv").write_text("id,text\n1,./pipe.txt\n")
    assert "not a regular file" in cluster.refuse("import", name, "in.csv", "--create")


def test_the_order_of_day_and_month_is_never_guessed(cluster, name):
    Path("in.csv").write_text("id,sent\n1,03/04/2001\n")
    assert "--dates month-first" in cluster.refuse("import", name, "in.csv", "--create", "--no-text")
    cluster.run("import", name, "in.csv", "--create", "--dates=day-first", "--no-text")
    assert documents(cluster, name)["1"]["sent"] == "2001-04-03T00:00:00.000Z"


def test_a_schema_is_proposed_as_a_command_and_later_extended(cluster, name):
    Path("in.csv").write_text('id,text,Zip,vector\r\n1,"two\nlines",02134,"[1, 0]"\r\n2,,94110,\r\n')
    said = cluster.refuse("import", name, "in.csv")
    [command] = [shlex.split(line) for line in said.splitlines() if "tideline collection create" in line]
    assert command[3:] == [name, "--dimensions", "2", "--attribute", "zip:keyword"]
    cluster.run(*command[1:])
    cluster.run("import", name, "in.csv")
    assert documents(cluster, name)["1"] == {"text": "two\nlines", "zip": "02134"}

    Path("bare.csv").write_text("3,yes\n")
    arguments = ["import", name, "bare.csv", "--columns=id,hot", "--no-text", "--set=custodian=lay"]
    assert "--create adds it" in cluster.refuse(*arguments)
    cluster.run(*arguments, "--create")
    assert documents(cluster, name)["3"] == {"text": "", "hot": True, "custodian": "lay"}


def test_a_byte_that_is_not_utf8_spoils_only_its_record(cluster, name):
    Path("in.csv").write_bytes("id,text\n1,café à côté\n2,x".encode() + b"\xff\n")
    cluster.run("import", name, "in.csv", "--create", "--rejects=rejects.jsonl")
    assert documents(cluster, name) == {"1": {"text": "café à côté"}}
    assert "--encoding" in rejects()[0]["reason"]


def test_a_record_whose_text_file_is_missing_is_set_aside_with_its_id(cluster, name):
    Path("in.csv").write_text("BegBates,Text Path\nA-1,gone.txt\nA-2,one,too many\n")
    cluster.run("import", name, "in.csv", "--create", "--rejects=rejects.jsonl")
    assert [reject["id"] for reject in rejects()] == ["A-1", None]


def test_an_exported_load_file_imports_as_the_same_documents(cluster, name):
    cluster.run("import", name, *production("utf-8"))
    Path("out").mkdir()
    export = ["export", name, "--include-privileged", "--all-attributes", "-o", "out/p.dat"]
    assert "carriage return" in cluster.refuse(*export)
    cluster.run(*export, "--accept-changes")
    assert "p_TEXT is in the way" in cluster.refuse("export", name, "-o", "out/p.dat")
    assert sorted(path.name for path in Path("out").iterdir()) == [
        "p.dat",
        "p.dat.receipts.jsonl",
        "p.dat.signed.jsonl",
        "p_TEXT",
    ]
    cluster.run("import", f"{name}-again", "out/p.dat", "--create")
    expected = documents(cluster, name)
    expected["A-2"]["subject"] = "a real\nbreak"
    assert documents(cluster, f"{name}-again") == expected


def message(subject, body, **headers):
    made = EmailMessage()
    made["From"], made["Subject"] = "Ken Lay <Lay@Enron.com>", subject
    made["Date"] = "Fri, 07 Dec 2001 08:14:00 -0500"
    for header, value in headers.items():
        made[header.replace("_", "-")] = value
    made.set_content(body)
    return made


def two_messages():
    first = message("Café", "Hold the price\nFrom here on\n", To="a@x.com, B <b@x.com>", Message_ID="<1@x>")
    forwarded = message("Older", "<p>rig the <b>bid</b></p>")
    forwarded.replace_header("Date", "Mon, 01 Jan 2001 00:00:00 +0000")
    forwarded.set_type("text/html")
    forwarded.add_attachment("inner notes", filename="inner.txt")
    reply = message("Re: Café", "Agreed", Message_ID="<2@x>", References="<1@x> <9@x>", Cc="c@x.com")
    reply.add_attachment(forwarded)
    reply.add_attachment(b"%PDF", maintype="application", subtype="pdf", filename="deal.pdf")
    return first, reply


def as_mbox(messages):
    box = mailbox.mbox("lay.mbox")
    list(map(box.add, messages))
    box.close()
    return ["lay.mbox"]


def as_maildir(messages):
    list(map(mailbox.Maildir("lay").add, messages))
    return ["lay"]


def as_eml(messages):
    for number, each in enumerate(messages):
        Path(f"{number}.eml").write_bytes(bytes(each))
    return ["0.eml", "1.eml"]


@pytest.mark.parametrize("form", [as_mbox, as_maildir, as_eml])
def test_mail_becomes_families_in_threads(cluster, name, form):
    files = form(two_messages())
    cluster.run("import", name, *files, "--create", "--set=custodian=lay")
    found = documents(cluster, name)
    first, reply = (
        next(id for id, it in found.items() if it.get("message_id") == own) for own in ("1@x", "2@x")
    )
    assert found[first]["text"].rstrip().endswith("Subject: Café\n\nHold the price\nFrom here on")
    assert (found[first]["from"], found[first]["to"]) == ("lay@enron.com", ["a@x.com", "b@x.com"])
    assert (found[first]["subject"], found[reply]["cc"]) == ("Café", ["c@x.com"])
    assert {(it["thread"], it["custodian"], it["family_date"]) for it in found.values()} == {
        ("1@x", "lay", "2001-12-07T13:14:00.000Z")
    }
    assert [id for id, it in found.items() if it["family"] == reply] == [reply] + [
        f"{reply}.000{n}" for n in (1, 2, 3)
    ]
    forwarded, inner, pdf = (found[f"{reply}.000{n}"] for n in (1, 2, 3))
    assert "rig the bid" in forwarded["text"] and forwarded["sent"] == "2001-01-01T00:00:00.000Z"
    assert (inner["text"].strip(), inner["file_name"], inner["is_attachment"]) == (
        "inner notes",
        "inner.txt",
        True,
    )
    assert (pdf["text"], pdf["media_type"], pdf["text_missing"]) == ("", "application/pdf", True)

    cluster.run("import", name, *files, "--set=custodian=lay")
    assert documents(cluster, name) == found
    cluster.run("import", name, *files, "--set=custodian=skilling")
    assert len(documents(cluster, name)) == 2 * len(found)


@pytest.mark.parametrize("zone", ["UT", "Z", "GMT", "+0000"])
def test_no_zone_of_a_date_swallows_the_next_line(cluster, name, zone):
    date = f"Date: Wed, 24 Jul 2002 12:55:18 {zone}"
    Path("0.eml").write_text(f"From: a@x.com\n{date}\n\nfirst\n\nsecond\n")
    Path("1.eml").write_text(f"Resent-{date}\n{date}\nFrom: a@x.com\n\nfirst\n\nsecond\n")
    cluster.run("import", name, "0.eml", "1.eml", "--create")
    for found in documents(cluster, name).values():
        assert (found["from"], found["sent"]) == ("a@x.com", "2002-07-24T12:55:18.000Z")
        assert found["text"].endswith("\n\nfirst\n\nsecond\n")


def test_what_is_not_mail_is_named(cluster, name):
    as_maildir(two_messages())
    Path("lay/photo.jpg").write_bytes(b"\xff\xd8\xff")
    Path("lay/cut.mbox").write_text("the end of a message\nFrom x\nFrom: a@x.com\n\nbody\n")
    Path("lay/link").symlink_to("/etc/passwd")
    summary = json.loads(cluster.run("import", name, "lay", "--create", "--rejects=rejects.jsonl", "--json"))
    assert (summary["records"], summary["documents"]) == (8, 5)
    assert [it["place"] for it in rejects()] == [
        f"message lay/{it}" for it in ("cut.mbox", "link", "photo.jpg")
    ]


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_parquet_as_pandas_writes_it(cluster, name, unit):
    sent = pd.Series(pd.to_datetime(["1969-12-31 23:59:58", None, "2001-12-07 13:14:00"])).dt.as_unit(unit)
    frame = pd.DataFrame(
        {
            "id": ["a", "b", "c"],
            "sent": sent,
            "read": sent.dt.tz_localize("-05:00"),
            "to": [["x", "y"], [], None],
            "pages": [3, None, 5],
            "size": pd.array([2**60, None, 1], "Int64"),
            "kind": pd.Categorical(["mail", "mail", None]),
            "nothing": None,
        }
    )
    frame.iloc[[2, 0, 1]].to_parquet("shuffled.parquet")
    frame.set_index("id").to_parquet("indexed.parquet")
    for file in ("shuffled", "indexed"):
        cluster.run("import", name + file, f"{file}.parquet", "--create")
        found = documents(cluster, name + file)
        assert found["a"] == {
            "text": "",
            "sent": "1969-12-31T23:59:58.000Z",
            "read": "1970-01-01T04:59:58.000Z",
            "to": ["x", "y"],
            "pages": 3,
            "size": 2**60,
            "kind": "mail",
        }
        assert found["b"] == {"text": "", "kind": "mail"}
        assert kinds(cluster, name + file)["sent"] == "date"
