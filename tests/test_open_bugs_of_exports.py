"""What an export still gives away of a privileged message."""

import json
from pathlib import Path

import pytest

from test_export_safety import collection_of

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)
KINDS = {"family": "keyword", "privileged": "boolean"}


def lines_beside_an_export(cluster, mail, file, *flags):
    """There are none if the export is refused."""
    cluster.spawn("export", mail.name, *flags, "-o", "out.jsonl").communicate()
    return [json.loads(line) for line in Path(file).read_text().splitlines()] if Path(file).exists() else []


@pytest.mark.parametrize("is_of_before", [False, True])
def test_an_export_withholds_the_family_of_a_message_that_was_deleted_with_its_mark(cluster, is_of_before):
    mail = collection_of(cluster, KINDS, {"family": "a"}, {"family": "a", "text": "drive"})
    flags = ["--match=drive", "--withhold-families=privileged=true"]
    flags += [f"--snapshot={mail.describe()['snapshot']}"] * is_of_before
    mail.write(patch=[{"id": "a", "set": {"privileged": True}}])
    mail.write(delete=["a"])
    assert [hit["id"] for hit in lines_beside_an_export(cluster, mail, "out.jsonl", *flags)] == []
