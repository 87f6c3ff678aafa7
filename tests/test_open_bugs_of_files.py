"""Known issues of import and export."""

from pathlib import Path

import pytest

from test_import_mixed_columns import exported, succeeds
from test_import_ordinary_files import Importer, jsonl, save
from test_load_files import dat, documents

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


@pytest.fixture
def into(cluster):
    return Importer(cluster)


def test_two_custodians_copies_of_a_message_are_in_one_thread(into):
    def message(id, parent=None):
        reply = f"In-Reply-To: <{parent}@x>\n" if parent else ""
        headers = f"From: a@x.com\nSubject: Deal\nMessage-ID: <{id}@x>\n{reply}"
        return f"From a@x.com Fri Dec  7 10:00:00 2001\n{headers}\nWords of {id}\n\n"

    earlier = message("a") + message("b", "a")
    into.read("lay.mbox", earlier + message("c", "b"), "--set=custodian=lay")
    found = into.read("skilling.mbox", message("c", "b"), "--set=custodian=skilling")
    assert len({it["thread"] for it in found.values() if it["message_id"] == "c@x"}) == 1


@pytest.mark.parametrize(
    "content", ["Müller rigs".encode("utf-16-le"), "Müller rigs für José".encode()[:-1]], ids=["utf16", "cut"]
)
def test_the_encoding_that_a_load_file_needs_garbles_no_unicode_text(into, content):
    save("A.txt", content)
    save("in.dat", dat(["id", "text_path"], ["A", "A.txt"]).lstrip("\ufeff").encode("windows-1252"))
    words = ["import", into.name, "in.dat", "--create"]
    said = into.cluster.spawn(*words).communicate(timeout=60)[1]
    if "give --encoding windows-1252" in said and succeeds(into.cluster, *words, "--encoding=windows-1252"):
        assert "Müller rigs" in documents(into.cluster, into.name)["A"]["text"]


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


def test_mail_without_an_extension_in_a_hidden_folder_beside_a_table_is_not_lost(into):
    save("in/vol1.csv", "id,text\nA,x\n")
    save("in/_Inbox/1", "From: a@x.com\nSubject: s\n\ny\n")
    if succeeds(into.cluster, "import", into.name, "in", "--create"):
        assert len(documents(into.cluster, into.name)) == 2
