"""Nodes that a seed's configuration names, and that are away."""

import socket

import pytest

import tideline
from support import Cluster, eventually


@pytest.fixture
def waiting_seed(tmp_path):
    """The only voter has restarted, and its `peers.toml` names two nodes that its log has never had."""
    with Cluster(tmp_path / "cluster", nodes=1) as cluster, socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{deaf.getsockname()[1]}"
        peers = (f'[[peers]]\nid = {node}\npeer_address = "{address}"\n' for node in (2, 3))
        cluster.stop(0)
        (cluster.folder / "n1/peers.toml").write_text("".join(peers))
        cluster.start(0)
        eventually("the wait", lambda: "nodes [2, 3] to answer" in cluster.run("status"))
        yield cluster


def test_a_lone_voter_serves_nothing_while_the_nodes_of_its_configuration_are_away(waiting_seed):
    with pytest.raises(tideline.NoQuorum):
        waiting_seed.client(retry_for_s=0).create_collection("cases", replicas=1)


def test_a_collection_waits_for_the_nodes_that_its_replicas_need(waiting_seed):
    waiting_seed.run("cluster", "go-on-without", "2", "3")
    waiting_seed.wait_until_ready()
    client = waiting_seed.client(retry_for_s=0)
    with pytest.raises(tideline.NoQuorum, match=r"nodes \[2, 3\] have yet to join"):
        client.create_collection("cases")
    client.create_collection("cases", replicas=1)
