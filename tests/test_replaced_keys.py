"""Nodes whose configuration has a root or monitor key that has been replaced."""

import re
import shutil
from pathlib import Path

import pytest
from blake3 import blake3

from support import PROGRAM, Cluster, eventually
from test_sign_on import send
from test_upgrade import install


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

    assert [verdict(key, node) for node in (3, 4) for key in (old, kept, new)] == [401, 200, 200] * 2
    restart_with(own_cluster, 3, name, hashed)
    assert [verdict(key, 3) for key in (old, new)] == [401, 200]


def await_marks(cluster, key, nodes):
    """Returns once these nodes accept the key, and their marks have its hash."""
    for index in nodes:
        eventually("the key", lambda index=index: status_with(cluster, key, index) == 200)
        mark = cluster.folder / f"n{index + 1}/marks/root-keys"
        eventually("the mark", lambda mark=mark: mark.exists() and hash_of(key) in mark.read_bytes())


def hash_of(key):
    return blake3(key.encode()).digest()


def test_a_change_on_one_node_replaces_the_key_on_all_and_for_good(own_cluster):
    cluster, config = own_cluster, own_cluster.folder / "n1/node.toml"
    first = re.search('root_key_hash = "(.*)"', config.read_text())[1]
    hashed = cluster.run("key", "root", "new.key").strip()
    old, new = cluster.key, Path("new.key").read_text().strip()
    restart_with(cluster, 0, "root", hashed)
    await_marks(cluster, new, range(3))
    restart_with(cluster, 0, "root", first)
    assert [status_with(cluster, key, node) for node in range(3) for key in (old, new)] == [401, 200] * 3
    for index in range(3):
        cluster.stop(index)
    cluster.start(2)
    assert [status_with(cluster, key, 2) for key in (old, new)] == [503, 200]


def test_a_lost_root_key_can_be_replaced_without_a_quorum(own_cluster):
    hashed = own_cluster.run("key", "root", "new.key").strip()
    old, new = own_cluster.key, Path("new.key").read_text().strip()
    for index in range(3):
        own_cluster.stop(index)
    set_hash(own_cluster, 0, "root", hashed)
    own_cluster.start(0)
    assert [status_with(own_cluster, key, 0) for key in (old, new)] == [503, 200]
    for index in 1, 2:
        own_cluster.start(index)
    await_marks(own_cluster, new, [1])
    assert status_with(own_cluster, old, 1) == 401


def test_a_node_that_was_down_serves_no_document_to_a_replaced_key(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        hashed = cluster.run("key", "root", "new.key").strip()
        cluster.client().create_collection("mail")
        cluster.stop(3)
        set_hash(cluster, 0, "root", hashed)
        cluster.install(0, PROGRAM)
        await_marks(cluster, Path("new.key").read_text().strip(), range(3))
        cluster.start(3)
        assert send(cluster, cluster.key, "POST /v1/collections/mail/search", {}, node=3).status_code == 401


def test_a_node_that_was_down_and_reaches_no_quorum_asks_another_about_its_key(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=5) as cluster:
        await_marks(cluster, cluster.key, range(5))
        cluster.stop(4)
        set_hash(cluster, 0, "root", cluster.run("key", "root", "new.key").strip())
        cluster.install(0, PROGRAM)
        await_marks(cluster, Path("new.key").read_text().strip(), range(4))
        for index in range(4):
            cluster.stop(index)
        for index in 0, 4:
            cluster.start(index)
        eventually("a refusal", lambda: status_with(cluster, cluster.key, 4) == 401)
        assert send(cluster, cluster.key, "POST /v1/cluster/force-recovery", node=4).status_code == 401


def leave_a_voter_alone_that_missed_a_replacement(cluster):
    await_marks(cluster, cluster.key, range(4))
    cluster.client().create_collection("mail")
    cluster.stop(2)
    set_hash(cluster, 3, "root", cluster.run("key", "root", "new.key").strip())
    cluster.install(3, PROGRAM)
    await_marks(cluster, Path("new.key").read_text().strip(), [0, 1, 3])
    for index in 0, 1, 3:
        cluster.stop(index)
    cluster.start(2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see README.md")
def test_a_replaced_key_gets_no_status_from_a_voter_that_was_down_and_reaches_no_other(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        leave_a_voter_alone_that_missed_a_replacement(cluster)
        assert send(cluster, cluster.key, "GET /v1/cluster", node=2).status_code != 200


def test_a_replaced_key_forces_and_sees_nothing_on_a_voter_that_was_down_and_reaches_no_other(tmp_path):
    """It still gives its status, since it can't tell itself from one whose key was never replaced."""
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        leave_a_voter_alone_that_missed_a_replacement(cluster)
        assert "mail" not in send(cluster, cluster.key, "GET /v1/cluster", node=2).text
        force = send(cluster, cluster.key, "POST /v1/cluster/force-recovery", node=2)
        assert force.status_code == 503 and "confirm the key" in force.text
        cluster.start(1)
        eventually("a refusal", lambda: status_with(cluster, cluster.key, 2) == 401)


def test_an_added_node_that_reaches_no_other_takes_no_replaced_key(own_cluster):
    old, _, _ = replace_key(own_cluster, "root")
    for index in range(3):
        own_cluster.stop(index)
    add_node(own_cluster, "safe")
    assert status_with(own_cluster, old, 3) != 200


def test_an_added_node_asks_the_others_about_its_key_while_there_is_no_quorum(own_cluster):
    old, _, _ = replace_key(own_cluster, "root")
    for index in 1, 2:
        own_cluster.stop(index)
    add_node(own_cluster, "safe")
    assert status_with(own_cluster, old, 3) != 200
    assert status_with(own_cluster, Path("safe/monitor.key").read_text().strip(), 3) == 200


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_removed_node_vouches_for_no_replaced_key(tmp_path, is_restarted):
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
        if is_restarted:
            # Without the others, n4 can't learn again that it has been removed.
            for index in range(3):
                cluster.stop(index)
            cluster.install(3, PROGRAM)
        add_node(cluster, "safe")
        if is_restarted:
            status_with(cluster, cluster.key, 4)
            for index in range(3):
                cluster.start(index)
            cluster.wait_until_ready(4)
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


def test_a_machine_that_is_set_up_again_revives_no_replaced_key(own_cluster):
    old, _, _ = replace_key(own_cluster, "root")
    own_cluster.stop(2)
    shutil.rmtree(own_cluster.folder / "n3")
    shutil.copytree("safe/n3", own_cluster.folder / "n3")
    own_cluster.start(2)
    own_cluster.wait_until_ready()
    assert status_with(own_cluster, old, 2) != 200


def test_machines_that_are_set_up_anew_after_a_lost_majority_take_the_valid_key_and_its_force(own_cluster):
    cluster = own_cluster
    cluster.client().create_collection("mail", shards=1).write([{"id": "a"}])
    keep_folder(cluster)
    restart_with(cluster, 0, "root", cluster.run("key", "root", "new.key").strip())
    old, new = cluster.key, Path("new.key").read_text().strip()
    await_marks(cluster, new, range(3))
    for index in range(3):
        cluster.stop(index)
    for name in "n2", "n3":
        shutil.rmtree(cluster.folder / name)
        shutil.copytree(f"safe/{name}", cluster.folder / name)
    for index in range(3):
        cluster.start(index)
    for index in range(3):
        assert status_with(cluster, old, index) != 200
    for index in range(3):
        eventually("the valid key", lambda index=index: status_with(cluster, new, index) == 200)
    for index in range(3):
        send(cluster, new, "POST /v1/cluster/force-recovery", node=index)
    eventually("the document", lambda: send(cluster, new, "GET /v1/collections/mail/documents/a").is_success)


def stop_and_upgrade(cluster):
    for index, node in enumerate(cluster.nodes):
        cluster.stop(index)
        node["command"][0] = PROGRAM


def test_a_key_that_is_replaced_before_the_log_has_any_hash_stays_replaced(release_0_8, tmp_path):
    with Cluster(tmp_path / "cluster", program=release_0_8) as cluster:
        stop_and_upgrade(cluster)
        cluster.start(0)
        eventually("the mark", (cluster.folder / "n1/marks/root-keys").exists)
        cluster.stop(0)
        for index in 1, 2:
            cluster.start(index)
        set_hash(cluster, 0, "root", cluster.run("key", "root", "new.key").strip())
        cluster.start(0)
        await_marks(cluster, Path("new.key").read_text().strip(), range(3))
        mark = cluster.folder / "n1/marks/root-keys"
        assert hash_of(cluster.key) in mark.read_bytes()
        assert [settled_status(cluster, cluster.key, index) for index in range(3)] == [401] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see README.md")
def test_a_hash_that_is_changed_on_one_node_in_an_upgrade_from_0_8_replaces_the_key(release_0_8, tmp_path):
    with Cluster(tmp_path / "cluster", program=release_0_8) as cluster:
        stop_and_upgrade(cluster)
        set_hash(cluster, 2, "root", cluster.run("key", "root", "new.key").strip())
        for index in range(3):
            cluster.start(index)
        cluster.wait_until_ready()
        mark = cluster.folder / "n3/marks/root-keys"
        eventually("the log's hash", lambda: mark.exists() and hash_of(cluster.key) in mark.read_bytes())
        assert status_with(cluster, cluster.key, 2) == 401
