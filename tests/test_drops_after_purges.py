"""A drop passes just if no archive that the cluster has used still has purged content."""

import shutil
from pathlib import Path

import pytest

from known_issues import KNOWN_ISSUE, promise
from support import Cluster
from test_archives import Case
from test_archives_after_changes import command
from test_guesses_at_purged_documents import upgrade

#: Each has the steps, and the archive that the refusal names. A letter is a backup into that archive.
STORIES = [
    ("A B purge A", "B"),
    ("A B purge A B", None),
    ("A purge B", "A"),
    ("A purge B A", None),
    ("purge A B", None),
    ("A purge A purge", "A"),
    ("A restore purge", "A"),
    ("A restore purge B", "A"),
    ("A restore purge A", None),
    ("A purge A restore", None),
    ("B purge close", "B"),
    ("B purge close open", "B"),
    ("B purge close open B", None),
    ("A purge close", None),
    ("close open purge B", "A"),
    ("A move purge B", None),
    ("A link B purge B", None),
    ("A copy B purge A", "B"),
    ("A copy B purge B", "A"),
    ("A copy purge B", "A"),
    ("A copy B purge A B", None),
    ("A copy B unplug purge B", "A"),
    ("A copy restore-B purge A", "B"),
    ("A copy restore-B purge B", "A"),
    ("A B restore purge A", "B"),
    ("A B restore restore purge A", "B"),
    ("A B restore purge A B", None),
    ("A B purge A B restore", None),
]


def play(cluster, case, steps):
    for step in steps.split():
        if step in ["A", "B"]:
            case.backup(step)
        elif step == "purge":
            case.write("secret")
            case.purge("secret")
        elif step in ["restore", "restore-B"]:
            case.ok("DELETE", "")
            cluster.run("restore", case.name, "--archive", "A" if step == "restore" else "B")
        elif step == "copy":
            shutil.copytree("A", "B")
        elif step == "link":
            Path("B").symlink_to("A")
        elif step == "unplug":
            shutil.move("A", "in a safe")
        elif step == "move":
            shutil.move("A", "B")
        elif step == "upgrade":
            upgrade(cluster)
        else:
            cluster.run("collection", step, case.name, "--archive=A")


@pytest.mark.parametrize("steps, lacking", STORIES)
def test_a_drop_waits_for_each_archive(cluster, steps, lacking):
    case = Case(cluster, shards=1)
    case.write("kept", "secret")
    play(cluster, case, steps)
    answer = case.send("DELETE", "")
    assert answer.status_code == (409 if lacking else 200), answer.text
    named = [it for it in "AB" if str(Path(it).absolute()) in answer.text]
    assert named == [lacking] * bool(lacking)


@KNOWN_ISSUE
def test_a_drop_waits_for_an_archive_that_was_unplugged_before_its_copy_was_used(cluster):
    case = Case(cluster, shards=1)
    case.write("kept", "secret")
    play(cluster, case, "A copy unplug purge B")
    promise(not case.send("DELETE", "").is_success)


@pytest.mark.parametrize(
    "earlier, steps, is_refused",
    [
        ("A", "purge B", True),
        ("A", "purge B A", False),
        ("A", "B purge A", True),
        pytest.param("AB", "purge A", True, marks=KNOWN_ISSUE),
    ],
)
def test_a_drop_waits_for_the_archives_of_0_9(previous, tmp_path, earlier, steps, is_refused):
    with Cluster(tmp_path / "cluster", nodes=1, program=previous) as cluster:
        case = Case(cluster, shards=1)
        case.write("kept", "secret")
        for archive in earlier:
            assert command(cluster, previous, "backup", case.name, "--archive", archive)[0] == 0
        play(cluster, case, f"upgrade {steps}")
        promise(case.send("DELETE", "").is_success != is_refused)
