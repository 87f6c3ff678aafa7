"""However the first of two mailboxes ends, its last message never gets the text of the next."""

from pathlib import Path

import pytest

from test_import_again import SECOND, messages
from test_import_keeps_tags import mail, texts  # noqa: F401
from test_import_loses_nothing import ENVELOPE, HEADERS, attached, multipart
from test_load_files import rejects

DELIVERED = b"Message-ID: <2@x>\n"
LIST = b"List-Subscribe: <https://x.org/listinfo/gas>\n"
FOOTER = b"____\nGas mailing list\nhttps://x.org/listinfo/gas\n\n"
#: Each is what follows the headers of a first message.
JOINED = {
    "escape": b"\n>" + ENVELOPE + DELIVERED + SECOND,
    "quote": b"\n> " + ENVELOPE + SECOND,
    "two marks": b"\nLunch?\n\n>>" + ENVELOPE + SECOND,
    "bar": b"\nLunch?\n|\t" + ENVELOPE + SECOND,
    "name in the body": b"\nLunch?\nX-Note: " + ENVELOPE + SECOND,
    "name in the headers": b"X-Note: " + ENVELOPE + SECOND,
    "blank in the headers": b" " + ENVELOPE + SECOND,
    "other date": b"\nSignature: From counsel@firm.com 2001-12-07 13:14:00\n" + DELIVERED + SECOND,
    "no date": b"\nPlease sign here: From counsel@firm.com\n" + SECOND,
    "no date in the headers": b"Subject: Lunch?From counsel@firm.com\n" + SECOND,
    "name alone": b"\nLunch?From root\n" + SECOND,
    "two names": b"\nLunch?From Ken Lay\n" + SECOND,
    "two names after a blank": b"\nLunch? From Ken Lay\n" + DELIVERED + SECOND,
    "two names in a subject": b"\nLunch?\nSubject: A Note From Ken Lay\n" + SECOND,
    "one name in a subject": b"\nLunch?\nSubject: A Note From root\n" + SECOND,
    "other length": b"Content-Length: 20\n\n>" + ENVELOPE + SECOND,
    "same list": LIST + b"\n>" + ENVELOPE + LIST + SECOND + FOOTER,
    "unclosed parts": multipart(b"mixed", b"\nLunch?", is_closed=False) + b">" + ENVELOPE + SECOND,
}


@pytest.fixture
def cases(mail):  # noqa: F811
    Path("box").mkdir()
    return mail


@pytest.mark.parametrize("file", ["in.mbox", "U.S. v. Lay"])
@pytest.mark.parametrize("rest", JOINED)
def test_a_message_that_may_hold_another_is_set_aside(cluster, cases, file, rest):
    Path("box", file).write_bytes(ENVELOPE + HEADERS + JOINED[rest])
    cluster.run("import", cases.name, "box", "--create", "--rejects=rejects.jsonl")
    [reject] = rejects()
    assert reject["place"] == f"message box/{file}#1" and "may begin another message" in reject["reason"]
    assert not texts(cases)


@pytest.mark.parametrize(
    "rest",
    [
        multipart(b"mixed", b"\nLook:\n>" + ENVELOPE + SECOND),
        b"Content-Length: %d\n\n>" % len(b">" + ENVELOPE + SECOND) + ENVELOPE + SECOND + b"\n",
    ],
    ids=["parts", "length"],
)
def test_an_escaped_envelope_is_text_if_its_message_plainly_goes_on(cluster, cases, rest):
    Path("in.mbox").write_bytes(ENVELOPE + HEADERS + rest + messages([1]))
    cluster.run("import", cases.name, "in.mbox", "--create")
    [text] = texts(cases, filter={"eq": {"source": "in.mbox#1"}}).values()
    assert (ENVELOPE + SECOND).decode().strip() in text and len(texts(cases)) == 2


@pytest.mark.parametrize("end", [b">", b"  ", b"X-Note: "])
@pytest.mark.parametrize("line, count", [(b"." + ENVELOPE, 2), (ENVELOPE + b"\n", 1)], ids=["two", "one"])
def test_a_message_in_doubt_can_be_settled_and_the_others_keep_their_ids(cluster, cases, end, line, count):
    command = ["import", cases.name, "in.mbox", "--create"]
    start = ENVELOPE + HEADERS + b"\nLunch?\n" + end
    Path("in.mbox").write_bytes(start + ENVELOPE + SECOND + messages([1]))
    cluster.run(*command, "--rejects=rejects.jsonl")
    assert len(texts(cases)) == 1
    Path("in.mbox").write_bytes(start + line + SECOND + messages([1]))
    cluster.run(*command, "--repeat")
    assert len(texts(cases)) == 1 + count and texts(cases, text="lunch") and texts(cases, text="privileged")


@pytest.mark.parametrize("rest", JOINED)
@pytest.mark.parametrize("meaning, count", [("text", 1), ("envelopes", 2)])
def test_one_flag_settles_every_doubt(cluster, cases, rest, meaning, count):
    Path("box/in.mbox").write_bytes(2 * (ENVELOPE + HEADERS + JOINED[rest] + b"\n"))
    cluster.run("import", cases.name, "box", "--create", "--from-lines", meaning)
    assert len(texts(cases, filter={"eq": {"is_attachment": False}})) == 2 * count


@pytest.mark.parametrize("subject", [b"A Note From Ken", b"News From Wal-Mart"])
def test_the_headers_of_a_forwarded_message_are_text_if_that_is_said(cluster, cases, subject):
    Path("in.mbox").write_bytes(
        ENVELOPE + HEADERS + b"\nSubject: " + subject + b"\n" + HEADERS + b"\nHello\n"
    )
    assert "--from-lines text" in cluster.refuse("import", cases.name, "in.mbox", "--create")
    cluster.run("import", cases.name, "in.mbox", "--create", "--from-lines=text")
    assert len(texts(cases)) == 1


def test_a_lone_message_of_a_list_may_quote_raw_mail_if_that_is_said(cluster, cases):
    Path("box/1.txt").write_bytes(ENVELOPE + HEADERS + LIST + b"\n>" + ENVELOPE + SECOND + FOOTER)
    assert "--from-lines text" in cluster.refuse("import", cases.name, "box", "--create")
    cluster.run("import", cases.name, "box", "--create", "--from-lines=text")
    [text] = texts(cases).values()
    assert (ENVELOPE + SECOND).decode().strip() in text


def test_a_messages_own_headers_raise_no_doubt(cluster, cases):
    own = b">" + ENVELOPE + b"Subject: Hello From Ken!\n" + HEADERS + b"\nHello From Houston\nPS: Hi\n\n"
    Path("in.mbox").write_bytes(2 * (ENVELOPE + own))
    cluster.run("import", cases.name, "in.mbox", "--create")
    assert len(texts(cases)) == 2


def test_a_subject_that_may_end_in_an_envelope_is_doubted_only_before_its_author(cluster, cases):
    subject, author = b"Subject: A Note From Ken\n", b"From: lay@enron.com\n"
    Path("after.mbox").write_bytes(ENVELOPE + author + subject + b"To: jeff@enron.com\n\nHello\n")
    cluster.run("import", cases.name, "after.mbox", "--create")
    Path("before.mbox").write_bytes(ENVELOPE + subject + author + b"\nHello\n")
    assert "--from-lines text" in cluster.refuse("import", cases.name, "before.mbox")
    cluster.run("import", cases.name, "before.mbox", "--from-lines=text")
    assert ["A Note From Ken" in text for text in texts(cases).values()] == [True, True]


def test_a_file_that_begins_with_its_headers_is_one_message(cluster, cases):
    Path("in.eml").write_bytes(HEADERS + JOINED["escape"])
    cluster.run("import", cases.name, "in.eml", "--create")
    assert len(texts(cases)) == 1


@pytest.mark.parametrize("file", ["in.mbox", "U.S. v. Lay"])
@pytest.mark.parametrize("end, count", [(b"\n", 2), (b"Lunch?", 2), (b"Sign here: ", 0), (b">", 0)])
def test_a_later_message_with_the_same_boundary_closes_no_parts_of_the_first(
    cluster, cases, file, end, count
):
    first = ENVELOPE + HEADERS + multipart(b"mixed", b"\nIt was cut.", is_closed=False) + end
    second = b"From: counsel@firm.com\n" + multipart(b"mixed", attached(b"text/plain", b"Privileged"))
    Path("box", file).write_bytes(first + ENVELOPE + second)
    cluster.run("import", cases.name, "box", "--create", "--rejects=rejects.jsonl")
    assert len(texts(cases, filter={"eq": {"is_attachment": False}})) == count and bool(rejects()) != bool(
        count
    )


def test_a_last_line_that_begins_with_from_keeps_its_words(cluster, cases):
    Path("in.mbox").write_bytes(ENVELOPE + HEADERS + b"\nFrom now on, shred it." + ENVELOPE + SECOND)
    cluster.run("import", cases.name, "in.mbox", "--create")
    [first] = texts(cases, text="shred").values()
    assert "Privileged" not in first and len(texts(cases)) == 2


def test_a_message_gets_no_words_of_the_next_senders_name(cluster, cases):
    Path("in.mbox").write_bytes(ENVELOPE + HEADERS + b"\nLunch?\n\nFrom Raptor News " + ENVELOPE + SECOND)
    cluster.run("import", cases.name, "in.mbox", "--create", "--rejects=rejects.jsonl")
    assert not texts(cases, text="raptor") and texts(cases, text="privileged")
    assert [reject["place"] for reject in rejects()] == ["message in.mbox#1"]


#: Each pair is two mailboxes. Put together, they are byte for byte one well-formed message.
UNMARKED_JOINTS = {
    "subject": (HEADERS + b"\nLunch?\nSubject: A Note ", b"From root\n" + HEADERS + b"\nPrivileged\n"),
    "own subject": (b"Subject: Lunch News ", b"From Ken\nFrom: counsel@firm.com\n\nPrivileged\n"),
    "own folded subject": (
        b"Subject: Lunch\n with Jef",
        b"From Ken Lay Jr.\nFrom: lay@enron.com\n\nPrivileged\n",
    ),
    "headers": (b"Cc: lunch@x.com\nX-Mailbox-Line: ", ENVELOPE + SECOND),
    "login": (b"Cc: lunch@x.com\nX-Note: ", b"From root\n" + SECOND),
    "name": (b"Cc: lunch@x.com\nX-Note: News ", b"From Ken\n" + SECOND),
    "two names in a recipient": (b"To: lunch@x.com, Jef", b"From Ken Lay\n" + SECOND),
    "address": (b"Cc: lunch@x.com\nX-Note: ", b"From Ken@x.com\n" + SECOND),
    "glued": (b"Cc: lunch@x.com\nX-Note: a", b"From ken@x.com\n" + DELIVERED + SECOND),
    "other date": (b"Cc: lunch@x.com\nX-Note: ", b"From Ken 2001-12-07 13:14:00\n" + SECOND),
    "footer": (HEADERS + LIST + b"\nLunch?\n>", ENVELOPE + SECOND + FOOTER),
}


@pytest.mark.parametrize("joint", UNMARKED_JOINTS)
def test_a_joint_that_reads_as_ordinary_mail_mixes_no_messages(cluster, cases, joint):
    Path("in.mbox").write_bytes(ENVELOPE + b"".join(UNMARKED_JOINTS[joint]))
    cluster.run("import", cases.name, "in.mbox", "--create", "--rejects=rejects.jsonl")
    mixed = [it for it in texts(cases).values() if "lunch" in it.lower() and "Privileged" in it]
    assert not mixed, "one document has words of both messages"
    assert "--from-lines" in rejects()[0]["reason"]
