"""Known issues of what a confined key, or the holder of an archive, can find out."""

from pathlib import Path

import pytest
from blake3 import blake3

from test_archives import Case
from test_masks import is_guessable, upgraded_case
from test_replaced_keys import await_marks, set_hash, status_with

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def test_a_node_that_was_down_and_reaches_no_other_takes_no_replaced_key(own_cluster):
    cluster = own_cluster
    await_marks(cluster, cluster.key, range(3))
    set_hash(cluster, 0, "root", cluster.run("key", "root", "new.key").strip())
    for index in 2, 0:
        cluster.stop(index)
    cluster.start(0)
    await_marks(cluster, Path("new.key").read_text().strip(), [0, 1])
    for index in 0, 1:
        cluster.stop(index)
    cluster.start(2)
    assert status_with(cluster, cluster.key, 2) != 200


def digest(*fields):
    return blake3(b"".join(len(it).to_bytes(8, "little") + it for it in fields)).digest()


def test_a_receipt_confirms_no_guess_at_a_hidden_write_from_before_the_upgrade():
    with upgraded_case("unmasked") as (case, notes):
        seen = case.cluster.client(key=notes["key"]).collection(case.name)
        assert not is_guessable(case, seen.search().receipt)


def test_an_archive_confirms_no_guess_at_a_purged_document(cluster):
    case = Case(cluster)
    case.write("a", "settle at 5")
    case.purge("a")
    case.backup()
    archived = case.archived_text().encode("latin-1")
    assert [n for n in range(10) if digest(f"settle at {n}".encode(), b"") in archived] == []
