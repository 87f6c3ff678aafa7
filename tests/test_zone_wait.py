"""How long the nodes of a zone that has gone silent are waited for."""

import time

from support import PROGRAM, eventually
from test_archives import Case
from zones import ZonedCluster


def test_a_node_that_went_silent_with_its_zone_is_waited_for_by_the_next_leader_too(tmp_path):
    def nodes():
        return cluster.state()["nodes"]

    zones = ["no-replicas"] * 5 + list("abcc")
    with ZonedCluster(tmp_path / "cluster", zones, "--small-thresholds", "--zone-wait=2h") as cluster:
        cluster.start_zones(zones)
        Case(cluster).write("a")
        held = nodes()[8]["replicas"]
        cluster.stop_zone("c")
        eventually("the zone's silence", lambda: not any(node["alive"] for node in nodes()[7:]))
        time.sleep(4)
        cluster.start(7)
        eventually("the return of one node", lambda: nodes()[7]["alive"])
        cluster.install(int(cluster.state()["leader"][1:]) - 1, PROGRAM)
        # A lone node is waited for ten seconds.
        time.sleep(20)
        assert nodes()[8]["replicas"] == held > 0
