"""A node that knows nothing of its cluster's keys, lacks the root key, and can't read the log."""

import shutil
from pathlib import Path

import pytest

from support import Cluster, eventually
from test_sign_on import send


def remove_root_key(home):
    config = home / "node.toml"
    config.write_text("".join(it for it in config.read_text().splitlines(True) if "_key_hash" not in it))


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_new_node_without_its_root_key_lets_no_stranger_force_a_recovery(own_cluster, is_alone):
    cluster = own_cluster
    homes = [Path(node["data"]).parent for node in cluster.nodes]
    cluster.new_key("ada", role="read")
    eventually("the marks", lambda: all((home / "marks/had-api-keys").exists() for home in homes))
    for index in range(3):
        cluster.stop(index)
    cluster.wipe(2)
    shutil.rmtree(homes[2] / "marks")
    remove_root_key(homes[2])
    for index in [2] if is_alone else [0, 2]:
        cluster.start(index)
    answer = send(cluster, "none", "POST /v1/cluster/force-recovery", node=2)
    assert (answer.status_code, "root key" in answer.text) == (503, True)


@pytest.mark.parametrize("laggards", [[2], [2, 3]])
def test_nodes_that_missed_the_first_key_and_are_cut_off_obey_no_stranger(tmp_path, laggards):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        for index in laggards:
            cluster.stop(index)
            remove_root_key(Path(cluster.nodes[index]["data"]).parent)
        cluster.client().create_collection("later")
        cluster.new_key("ada", role="read")
        for index in {0, 1, 3} - {*laggards}:
            cluster.stop(index)
        for index in laggards:
            cluster.start(index)
        for route in "force-recovery", "go-on-without":
            answer = send(cluster, "none", f"POST /v1/cluster/{route}", node=2)
            assert (answer.status_code, "root key" in answer.text) == (503, True)
        assert "later" not in send(cluster, "none", "GET /v1/cluster", node=2).text
