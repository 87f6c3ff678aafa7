"""A node that is set up from a copy of the cluster's folder, after a configured key has been replaced."""

import re
import shutil
from pathlib import Path

import pytest

from support import PROGRAM, Cluster, eventually
from test_sign_on import send
from test_upgrade import install

known_issue = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


def status_with(cluster, key, node):
    return send(cluster, key, "GET /v1/cluster", node=node).status_code


def settled_status(cluster, key, node):
    return eventually("a verdict", lambda: {status_with(cluster, key, node)} - {503}).pop()


def set_hash(cluster, index, name, hashed):
    config = Path(cluster.nodes[index]["command"][-1])
    config.write_text(re.sub(f'{name}_key_hash = ".*"', f'{name}_key_hash = "{hashed}"', config.read_text()))


def restart_with(cluster, index, name, hashed):
    set_hash(cluster, index, name, hashed)
    cluster.stop(index)
    cluster.start(index)
    cluster.wait_until_ready()


def keep_folder(cluster):
    shutil.copytree(
        cluster.folder, "safe", ignore=shutil.ignore_patterns("data", "marks", "audit", "cluster-id*")
    )


def replace_key(cluster, name):
    """Keeps a copy of the folder first. Returns the old key, the new one, and its hash."""
    keep_folder(cluster)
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
        return settled_status(own_cluster, key, node)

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


def test_an_added_node_confirms_a_new_key_that_the_others_get_later(own_cluster):
    hashed = own_cluster.run("key", "root", "new.key").strip()
    set_hash(own_cluster, 0, "root", hashed)
    add_node(own_cluster, own_cluster.folder)
    eventually("the denial", lambda: "refuses its root" in own_cluster.nodes[3]["log"].read_text())
    restart_with(own_cluster, 0, "root", hashed)
    eventually(
        "the confirmation", lambda: hashed not in (own_cluster.folder / "n4/marks/copied-keys").read_text()
    )
    for index in range(3):
        own_cluster.stop(index)
    assert status_with(own_cluster, Path("new.key").read_text().strip(), 3) == 200


@pytest.mark.parametrize("denied", ["0" * 64, "f" * 64])
def test_a_denied_key_holds_up_no_confirmation_of_the_other(own_cluster, denied):
    set_hash(own_cluster, 0, "monitor", denied)
    add_node(own_cluster, own_cluster.folder)
    mark = own_cluster.folder / "n4/marks/copied-keys"
    eventually("the confirmation", lambda: mark.read_text().split() == [denied])
    for index in range(3):
        own_cluster.stop(index)
    assert status_with(own_cluster, own_cluster.key, 3) == 200


def test_a_removed_node_vouches_for_no_replaced_key(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cluster.run("cluster", "remove", "n4")
        eventually(
            "n4 to learn of it",
            lambda: "removed" in send(cluster, cluster.key, "GET /v1/cluster", node=3).text,
        )
        hashed = cluster.run("key", "root", "new.key").strip()
        keep_folder(cluster)
        for index in range(3):
            set_hash(cluster, index, "root", hashed)
            cluster.install(index, PROGRAM)
            cluster.wait_until_ready(0, 1, 2)
        add_node(cluster, "safe")
        assert settled_status(cluster, cluster.key, 4) == 401


def test_a_node_that_was_added_before_an_upgrade_keeps_no_replaced_key(previous, tmp_path):
    with Cluster(tmp_path / "cluster", program=previous) as cluster:
        old, _, _ = replace_key(cluster, "root")
        cluster.nodes[0]["command"][0] = PROGRAM
        add_node(cluster, "safe")
        settled_status(cluster, old, 3)
        for index in range(3):
            install(cluster, index, PROGRAM)
        assert settled_status(cluster, old, 3) != 200, "the replaced key works"


@known_issue
def test_a_machine_that_is_set_up_again_revives_no_replaced_key(own_cluster):
    old, _, _ = replace_key(own_cluster, "root")
    own_cluster.stop(2)
    shutil.rmtree(own_cluster.folder / "n3")
    shutil.copytree("safe/n3", own_cluster.folder / "n3")
    own_cluster.start(2)
    own_cluster.wait_until_ready()
    assert status_with(own_cluster, old, 2) != 200
