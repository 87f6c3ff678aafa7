"""A command deletes or replaces only files that it has written itself."""

from pathlib import Path

import pytest

from test_archives import Case

LOOKALIKES = [
    "production-001.jsonl.zst",
    "2027-01.jsonl.zst",
    "talking.heads",
    "1-2-3-4.bodies",
    "idempotency-keys",
    "idempotency-keys-notes.txt",
    "scope-chains.md",
    "unfinished-backup-plan",
    "notes.heads#1",
]


def test_a_backup_leaves_other_files_in_its_folder(cluster):
    case = Case(cluster)
    case.folder.mkdir(parents=True)
    for name in LOOKALIKES:
        (case.folder / name).write_text("mine")
    case.write("a")
    case.backup()
    case.purge("a")
    case.backup()
    assert [(case.folder / name).read_text() for name in LOOKALIKES] == ["mine"] * len(LOOKALIKES)
    Path("archive/letters").mkdir()
    Path("archive/letters", LOOKALIKES[0]).write_text("mine")
    cluster.run("check-archive", "--archive", "archive")


@pytest.mark.parametrize("words", [["search", "price"], ["explain", "price"], ["terms", "list.txt"]])
def test_a_receipt_replaces_only_receipts(cluster, cases, words):
    Path("list.txt").write_text("price\n")
    command = [words[0], cases.name, *words[1:], "--receipt"]
    assert "left as it is" in cluster.refuse(*command, "list.txt")
    assert Path("list.txt").read_text() == "price\n"
    Path("receipt.json").touch()
    cluster.run(*command, "receipt.json")
    first = Path("receipt.json").read_text()
    cluster.run(*command, "receipt.json")
    assert first != Path("receipt.json").read_text()


def test_a_new_root_key_leaves_the_file_beside_it_alone(cluster):
    Path("root.key.new").write_text("mine")
    cluster.run("key", "root", "root.key")
    assert Path("root.key.new").read_text() == "mine"
