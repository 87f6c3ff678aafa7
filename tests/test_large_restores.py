"""A write that a node has accepted is restored under the same limit on memory."""

import os
import tarfile
from pathlib import Path

import pytest

from archive_reader import manifest_of
from support import ROOT, Cluster
from test_archives import Case

EVERYTHING = {"not": {"exists": "note"}}


@pytest.fixture
def small_node(tmp_path, monkeypatch):
    def start(name, limit="512MiB"):
        monkeypatch.setenv("TIDELINE_MEMORY_LIMIT", limit)
        monkeypatch.setenv("TIDELINE_THREADS", "2")
        return Cluster(tmp_path / name, nodes=1)

    return start


def restore_elsewhere(case, small_node):
    chain = case.ok("GET", "/seal")["chain"]
    case.backup()
    with small_node("target") as target:
        target.run("restore", "--archive", "archive")
        assert Case(target, case.name).ok("GET", "/seal")["chain"] == chain


def test_a_long_value_for_many_documents_is_archived_a_few_times_and_restored(small_node):
    with small_node("source") as source:
        case, note = Case(source, shards=2, attributes={"note": "keyword"}), os.urandom(1_500_000).hex()
        case.ok("POST", "/write", {"upsert": [{"id": str(number)} for number in range(10_000)]})
        case.ok("POST", "/patch", {"filter": EVERYTHING, "set": {"note": note}})
        restore_elsewhere(case, small_node)
    assert sum(file.stat().st_size for file in case.runs()) < 5 * len(note)


def test_one_write_of_very_many_deletes_is_restored(small_node):
    with small_node("source", "1GiB") as source:
        # The target's limit is enough for this write too, but only just.
        case = Case(source)
        case.ok("POST", "/write", {"delete": [str(number) for number in range(560_000)]})
        restore_elsewhere(case, small_node)


def test_an_archive_that_repeats_a_long_value_for_each_document_is_restored(small_node):
    """Release 0.7.0 made it, after a patch by filter had given 300 documents a note of 1.1 MB."""
    with tarfile.open(ROOT / "tests/fixtures/0.7-archive-with-a-long-patch.tar.gz") as pack:
        pack.extractall(filter="data")
    seal = manifest_of(Path("archive/c"))["seal"]
    with small_node("target") as target:
        target.run("restore", "--archive", "archive", "--signer", seal["signer"])
        assert Case(target, "c").ok("GET", "/documents/A299")["attributes"] == {"note": "x" * 1_100_000}
