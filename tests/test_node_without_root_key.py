"""A node that is new to a cluster with keys, lacks the root key, and can't read the log."""

import shutil
from pathlib import Path

import pytest

from support import eventually
from test_sign_on import send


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
    config = homes[2] / "node.toml"
    config.write_text("".join(it for it in config.read_text().splitlines(True) if "_key_hash" not in it))
    for index in [2] if is_alone else [0, 2]:
        cluster.start(index)
    answer = send(cluster, "none", "POST /v1/cluster/force-recovery", node=2)
    assert (answer.status_code, "root key" in answer.text) == (503, True)
