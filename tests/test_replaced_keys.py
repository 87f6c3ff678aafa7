"""A node that is set up from a copy of the cluster's folder, after a configured key has been replaced."""

import re
import shutil
from pathlib import Path

import pytest

from support import eventually
from test_sign_on import send


def status_with(cluster, key, node):
    return send(cluster, key, "GET /v1/cluster", node=node).status_code


def restart_with(cluster, index, name, hashed):
    config = Path(cluster.nodes[index]["command"][-1])
    config.write_text(re.sub(f'{name}_key_hash = ".*"', f'{name}_key_hash = "{hashed}"', config.read_text()))
    cluster.stop(index)
    cluster.start(index)
    cluster.wait_until_ready()


def replace_key(cluster, name):
    """Keeps a copy of the folder first. Returns the old key, the new one, and its hash."""
    shutil.copytree(
        cluster.folder, "safe", ignore=shutil.ignore_patterns("data", "marks", "audit", "cluster-id*")
    )
    hashed = cluster.run("key", "root", "new.key").strip()
    for index in range(3):
        restart_with(cluster, index, name, hashed)
    return Path(f"safe/{name}.key").read_text().strip(), Path("new.key").read_text().strip(), hashed


def add_node(cluster, folder):
    index = len(cluster.nodes)
    host = cluster.urls[0].removeprefix("https://").replace(".1:", f".{index + 1}:")
    cluster.run("cluster", "add", "--folder", folder, host)
    home = Path(folder, f"n{index + 1}").absolute()
    command = [*cluster.nodes[0]["command"][:-1], home / "node.toml"]
    cluster.nodes.append({"command": command, "log": home / "node.log"})
    cluster.urls.append(f"https://{host}")
    cluster.start(index)


@pytest.mark.parametrize(("name", "other"), [("root", "monitor"), ("monitor", "root")])
def test_added_nodes_revive_no_replaced_key(own_cluster, name, other):
    old, new, hashed = replace_key(own_cluster, name)
    for _ in range(2):
        add_node(own_cluster, "safe")
    own_cluster.wait_until_ready()
    kept = Path(f"safe/{other}.key").read_text().strip()

    def verdict(key, node):
        return eventually("a verdict", lambda: {status_with(own_cluster, key, node)} - {503}).pop()

    assert [verdict(key, node) for node in (3, 4) for key in (old, kept)] == [401, 200] * 2
    restart_with(own_cluster, 3, name, hashed)
    assert [verdict(key, 3) for key in (old, new)] == [401, 200]


def test_an_added_node_needs_the_others_only_once_to_accept_the_root_key(own_cluster):
    for index in range(3):
        own_cluster.stop(index)
    add_node(own_cluster, own_cluster.folder)
    assert status_with(own_cluster, own_cluster.key, 3) == 503
    own_cluster.start(0)
    eventually("the confirmation", lambda: not (own_cluster.folder / "n4/marks/copied-keys").read_text())
    for index in 0, 3:
        own_cluster.stop(index)
    own_cluster.start(3)
    assert status_with(own_cluster, own_cluster.key, 3) == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md")
def test_a_machine_that_is_set_up_again_revives_no_replaced_key(own_cluster):
    old, _, _ = replace_key(own_cluster, "root")
    own_cluster.stop(2)
    shutil.rmtree(own_cluster.folder / "n3")
    shutil.copytree("safe/n3", own_cluster.folder / "n3")
    own_cluster.start(2)
    own_cluster.wait_until_ready()
    assert status_with(own_cluster, old, 2) != 200
