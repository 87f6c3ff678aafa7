"""Every record of a file becomes a document of its own with its values whole, or is named as refused."""

import pytest

from known_issues import KNOWN_ISSUE, promise
from test_import_again import SECOND, messages
from test_import_loses_nothing import ENVELOPE, HEADERS, attached, multipart
from test_import_ordinary_files import importer, jsonl, save  # noqa: F401


@pytest.fixture
def into(importer):  # noqa: F811
    return importer


@pytest.mark.parametrize("file, separator", [("in.tsv", "\t"), ("in.psv", "|"), ("in.csv", ",")])
def test_two_stray_quotes_swallow_no_rows(into, file, separator):
    table = 'id,subject,text\nA1,"Draft,one\nA2,Lunch,two\nA3,Pipe of 12",three\n'.replace(",", separator)
    assert "--quote none" in into.refuse(file, table, "--rejects=rejects.jsonl")
    assert [it["text"] for it in into.read(file, table, "--quote=none").values()] == ["one", "two", "three"]


def test_a_quoted_field_may_have_lines_that_look_like_rows(into):
    table = 'id\ttext\nA1\t"one\nA2\ttwo"\n'
    assert into.read("in.tsv", table, '--quote="') == {"A1": {"text": "one\nA2\ttwo"}}


def test_a_row_may_spell_the_names_of_columns(into):
    assert list(into.read("in.csv", "id,field,kind,note,text\nA1,id,text,x,y\nA2,a,b,c,d\n")) == ["A1", "A2"]


def test_every_table_in_a_folder_is_read(into):
    for file in ["a.jsonl", "_b.jsonl", "late/c.jsonl"]:
        save(f"set/{file}", jsonl({"id": file}))
    for file in ["_SUCCESS", "_README.txt", ".~lock.a.csv#"]:
        save(f"set/{file}", "x")
    assert len(into.read("set")) == 3
    assert "_README.txt" in into.cluster.spawn("import", into.name, "set").communicate(timeout=60)[1]


@pytest.mark.parametrize("folder", [".old", "_old", "_temporary", "a/_delta_log"])
def test_a_table_that_may_be_stale_is_named(into, folder):
    for file in ["a.jsonl", f"{folder}/b.jsonl"]:
        save(f"set/{file}", jsonl({"id": file}))
    assert folder in into.refuse("set")


@pytest.mark.parametrize("heading", ["Folder", "File Name", "Collected From", "Location"])
def test_a_path_with_an_at_sign_is_no_address(into, heading):
    cells = ["Ann@acme.example/Inbox/Legal - Privileged", "Acme Banner@2x.png", r"Ann@acme.example\Sent"]
    assert into.column(heading, cells) == ("keyword", cells)


def test_an_envelope_within_an_attachment_begins_no_message(into):
    saved = b"Content-Disposition: attachment; filename=saved\n\n" + ENVELOPE + SECOND
    parts = multipart(b"mixed", b"\nSee these.", saved, attached(b"text/plain", b"Shred"))
    found = into.read("in.mbox", ENVELOPE + HEADERS + parts + b"\n" + messages([1])).values()
    family = [it["text"] for it in found if it["source"] == "in.mbox#1"]
    assert len(found) == 4 and "Privileged" in family[1] and family[2] == "Shred"


@pytest.mark.parametrize("have_all_a_length", [True, False])
def test_an_envelope_within_the_announced_length_begins_no_message(into, have_all_a_length):
    body = b"See this.\n\n" + ENVELOPE + SECOND
    first = ENVELOPE + HEADERS + b"Content-Length: %d\n\n%s\n" % (len(body), body)
    if have_all_a_length:
        assert len(into.read("in.mbox", first + first)) == 2
    else:
        assert "--content-lengths" in into.refuse("in.mbox", first + messages([1]))
        assert len(into.read("in.mbox", None, "--content-lengths=right")) == 2


@pytest.mark.parametrize("header", [b"", b"Content-Length: 3\n"])
def test_a_stale_length_swallows_no_message(into, header):
    other = ENVELOPE + HEADERS + header + b"\nHi\n\n"
    first = ENVELOPE + HEADERS + b"Content-Length: %d\n\nHi\n\n" % (3 + len(other))
    assert "--content-lengths" in into.refuse("in.mbox", first + other + other)
    assert len(into.read("in.mbox", None, "--content-lengths=stale")) == 3


def test_a_stale_length_that_ends_within_a_message_is_no_doubt(into):
    stale = (ENVELOPE + HEADERS + b"Content-Length: %d\n\nHi\n\n" % length for length in [0, 9, 60, 9999])
    assert len(into.read("in.mbox", b"".join(stale) + messages([1]))) == 5


@pytest.mark.parametrize("sign", [b' = "B"', b'=\n\t"B"'])
def test_a_message_that_was_cut_off_swallows_no_others(into, sign):
    cut, whole = (ENVELOPE + HEADERS + multipart(b"mixed", b"\nHi", is_closed=it) for it in (False, True))
    assert len(into.read("in.mbox", (cut + messages([1]) + whole).replace(b"=B", sign))) == 3


@pytest.mark.parametrize("heading", ["EM_From", "Author"])
def test_a_person_is_reduced_to_an_address_in_any_usual_form(into, heading):
    cells = ["Bob Roe [bob@x.com]", "Bob (bob@x.com)", "bob@x.com (Bob)", "'bob@x.com'"]
    assert into.column(heading, cells) == ("keyword", ["bob@x.com"] * 4)


@pytest.mark.parametrize(
    "file, start",
    [
        ("in.eml", b""),
        pytest.param("in.mbox", ENVELOPE, marks=KNOWN_ISSUE),
    ],
    ids=["alone", "in a mailbox"],
)
def test_mail_that_is_pasted_with_its_envelope_stays_in_its_message(into, file, start):
    found = into.read(file, start + HEADERS + b"\nSee this.\n\n" + ENVELOPE + SECOND).values()
    texts = [it["text"] for it in sorted(found, key=lambda it: it["source"])]
    assert "See this" in texts[0] and "Privileged" in texts[-1]
    promise(len(texts) == 1, "these are also the bytes of two messages")


@pytest.mark.parametrize("start", [b"\x01\x01\x01\x01\n", b"Saved by Ann\n", b"\n", b"X-Saved: yes\n"])
def test_a_mailbox_with_an_odd_beginning_is_not_one_message(into, start):
    save("box/Inbox", start + messages(range(3)))
    assert "mailbox" in into.refuse("box")
