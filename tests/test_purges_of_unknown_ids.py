"""A dropped collection whose archive lacks a purge that another cluster made."""

import shutil

import pytest

from known_issues import KNOWN_ISSUE, promise
from support import Cluster
from test_archives import Case


@pytest.fixture
def dropped(cluster, tmp_path):
    """The purge has been repeated and backed up, but its cluster doesn't know which ids the first one had."""
    case = Case(cluster, shards=1)
    case.write("a")
    case.backup()
    case.purge("a")
    case.backup("fresh")
    with Cluster(tmp_path / "lone", nodes=1) as other:
        other.run("restore", "--archive=fresh")
        case = Case(other, case.name)
        case.drop_and_restore()
        case.purge("a")
        case.backup()
        # The repeat has not reached `fresh`.
        case.ok("DELETE", "?keep_purged_in_archives=true")
        yield case


def test_backups_fail_until_a_folder_that_lacks_such_a_purge_is_moved(dropped):
    assert "purge" in dropped.cluster.refuse("backup", "--archive=archive")
    shutil.move(dropped.folder, "moved")
    dropped.cluster.run("backup", "--archive=archive")


@KNOWN_ISSUE
def test_backups_succeed_once_a_purge_from_another_cluster_has_been_repeated(dropped):
    backup = dropped.cluster.spawn("backup", "--archive=archive")
    _, said = backup.communicate()
    promise(backup.returncode == 0, said)
