"""Who may have purged content, once a force has lost the end of the log."""

import subprocess
from pathlib import Path

from support import Cluster, eventually
from test_archives import Case
from test_runbook import force_recovery, replace_disks
from test_upgrade import status


def test_a_node_that_is_down_since_a_force_is_erasing_until_it_has_looked_at_its_disk(tmp_path):
    def has_the_text():
        files = Path(cluster.nodes[3]["data"])
        return subprocess.run(["grep", "-rqs", "zzsecret", files]).returncode == 0

    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cluster.run("cluster", "drain", "n4")
        case = Case(cluster, shards=1)
        case.write("a", "zzsecret")
        case.write("b")
        assert case.found() == ["a", "b"]
        cluster.stop(0)
        cluster.client().collection(case.name).write([{"id": "lost"}])
        cluster.run("cluster", "drain", "n4", "--cancel")
        cluster.run("collection", "raise-replicas", case.name, 4)
        eventually("the copy", lambda: len(status(cluster, 1)["shards"][0]["replicas"]) == 4)
        cluster.stop(3)
        replace_disks(cluster, 1, 2)
        cluster.start(0)
        force_recovery(cluster)
        cluster.run("cluster", "confirm", "holds")
        eventually("the purge", lambda: case.send("POST", "/purge", {"ids": ["a"]}).is_success)
        eventually("the other nodes", lambda: set(case.ok("GET", "")["erasing"]) <= {"n4"})
        assert case.ok("GET", "")["erasing"] == ["n4"] and has_the_text()
        cluster.start(3)
        eventually("the end of the purge", lambda: not case.ok("GET", "")["erasing"])
        assert not has_the_text()
