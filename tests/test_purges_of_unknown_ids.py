"""A dropped collection whose archive lacks a purge that another cluster made."""

import shutil

from support import Cluster
from test_archives import Case


def test_backups_fail_until_a_folder_that_lacks_such_a_purge_is_moved(cluster, tmp_path):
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
        case.ok("DELETE", "")
        assert "purge" in other.refuse("backup", "--archive=archive")
        shutil.move(f"archive/{case.name}", "moved")
        other.run("backup", "--archive=archive")
