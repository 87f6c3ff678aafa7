"""Known issues of import and export."""

from pathlib import Path

import pytest

from test_import_mixed_columns import exported
from test_import_ordinary_files import Importer, jsonl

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
