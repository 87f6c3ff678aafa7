"""A node that comes back at another address counts as back."""

import re
import tomllib

import pytest

from support import Cluster


def move(cluster, index):
    """Gives the node a new address for its peers. Only its own configuration is told."""
    path = cluster.folder / f"n{index + 1}/node.toml"
    text = path.read_text()
    old = tomllib.loads(text)["peer_listen"]
    path.write_text(text.replace(old, old.replace("127.0.0.1", "127.0.0.2")))


@pytest.mark.parametrize("nodes", [4, 2])
def test_a_node_that_moves_while_all_are_stopped_is_found(tmp_path, nodes):
    with Cluster(tmp_path / "cluster", nodes=nodes) as cluster:
        for index in range(nodes):
            cluster.stop(index)
        move(cluster, nodes - 1)
        for index in range(nodes):
            cluster.start(index)
        cluster.wait_until_ready()


def test_nodes_that_all_move_while_stopped_find_each_other_by_their_seeds(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        for index in range(4):
            cluster.stop(index)
        for path in cluster.folder.glob("n*/node.toml"):
            path.write_text(re.sub(r'(peer_\w+ = ")127\.0\.0\.1', r"\g<1>127.0.0.2", path.read_text()))
        for index in range(4):
            cluster.start(index)
        cluster.wait_until_ready()
