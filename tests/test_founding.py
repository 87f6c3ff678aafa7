"""A cluster is founded only on request, a cluster of one stays one, and a node knows its cluster's id."""

import re
import shutil
import signal
import ssl
import subprocess
import time
from types import SimpleNamespace

import httpx
import pytest

from old_clusters import STAGED, stopped_cluster
from support import PROGRAM, Cluster, eventually
from zones import ZonedCluster

ASKS = "run `tideline cluster found` on node 1"


def verdict(cluster, index=0):
    """Either "ready", or what the node says once it has decided to wait."""

    def says():
        answer = cluster.http.get(f"{cluster.urls[index]}/readyz")
        is_final = re.search(f"an operator|its own disk|takes no other|{ASKS}", answer.text)
        return "ready" if answer.status_code == 200 else is_final and answer.text

    return eventually("a verdict", says)


def give_folders(home, source, names=("data", "marks")):
    for name in "data", "marks":
        shutil.rmtree(home / name)
    for name in names:
        shutil.copytree(source / name, home / name)


def test_seeds_that_all_go_back_to_before_their_first_start_wait_for_an_operator(tmp_path):
    folder, copy = tmp_path / "cluster", tmp_path / "copy"
    with ZonedCluster(folder, "abc") as cluster:
        cluster.env = {"TIDELINE_URL": cluster.urls[0]}
        shutil.copytree(folder, copy)
        # The first seed runs where `cluster init` did, and so has been asked. It may be asked once more.
        cluster.start_zones("abc")
        cluster.run("cluster", "found")
        assert "founded already" in cluster.refuse("cluster", "found")

        for zone in "abc":
            cluster.stop_zone(zone)
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)
        for index in range(3):
            cluster.start(index)
        time.sleep(3)
        assert all(ASKS in verdict(cluster, index) for index in range(3))
        assert "only node 1" in cluster.refuse("cluster", "found", "--url", cluster.urls[1])
        cluster.run("cluster", "found")
        cluster.wait_until_ready()


def test_a_first_seed_that_is_killed_before_the_others_start_still_founds_the_cluster(tmp_path):
    with ZonedCluster(tmp_path / "cluster", "abc") as cluster:
        cluster.start(0)
        eventually("the first seed", lambda: cluster.answers(0, "/livez"))
        cluster.stop(0)
        cluster.start_zones("abc")
        assert len(cluster.state()["nodes"]) == 3


def test_an_emptied_seed_founds_nothing_while_its_configuration_names_a_cluster(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        home = cluster.folder / "n1"
        cluster.stop(0)
        give_folders(home, None, [])
        cluster.start(0)
        eventually("the refusal", lambda: "`cluster-id` says" in cluster.run("status"))
        assert "founded already" in cluster.refuse("cluster", "found")
        cluster.stop(0)
        (home / "cluster-id").unlink()
        cluster.start(0)
        assert ASKS in verdict(cluster)
        cluster.run("cluster", "found")
        cluster.wait_until_ready()


def test_a_node_refuses_the_folders_of_another_clusters_only_voter(tmp_path):
    with Cluster(tmp_path / "foreign", nodes=1) as foreign:
        foreign.client().create_collection("foreign")
    source = foreign.folder / "n1"
    with Cluster(tmp_path / "own", nodes=1) as cluster:
        home = cluster.folder / "n1"
        for names in ["data"], ["data", "marks"]:
            cluster.stop(0)
            give_folders(home, source, names)
            cluster.start(0)
            assert "another cluster" in verdict(cluster)
            assert subprocess.run(["diff", "-r", home / "data", source / "data"]).returncode == 0

        # A configuration that names no cluster waits, also after a restart, until it is given the line.
        (home / "cluster-id").unlink()
        for _ in range(2):
            cluster.stop(0)
            cluster.start(0)
            line = re.search(rf"write the line (\d+) into {home}/cluster-id", verdict(cluster))[1]
        assert line == (source / "cluster-id").read_text().strip()
        (home / "cluster-id").write_text(line)
        cluster.wait_until_ready()
        cluster.client().collection("foreign").describe()


@pytest.mark.parametrize("has_setup_id", [True, False], ids=["0.7.0", "0.6.0"])
def test_a_new_configuration_refuses_the_folders_of_an_old_only_voter(has_setup_id):
    with stopped_cluster(STAGED / "unmasked.tar.gz") as old:
        host = re.search(r'^listen = "(.*)"', (old / "n1/node.toml").read_text(), re.M)[1]
        subprocess.run([PROGRAM, "cluster", "init", "--folder", "new", host], check=True)
        new = old.with_name("new")
        if not has_setup_id:
            (old / "n1/marks/setup-id").unlink()
        for name in "data", "marks":
            shutil.copytree(old / "n1" / name, new / "n1" / name, dirs_exist_ok=True)
        command = [PROGRAM, "node", "--config", new / "n1/node.toml"]
        trust = ssl.create_default_context(cafile=new / "authority.pem")
        with subprocess.Popen(command) as node, httpx.Client(verify=trust) as http:
            try:
                lone = SimpleNamespace(http=http, urls=[f"https://{host}"])
                eventually("the node", lambda: Cluster.answers(lone, 0, "/livez"))
                assert "doesn't name its cluster" in verdict(lone)
            finally:
                node.kill()


def test_a_node_refuses_the_folders_of_another_cluster_that_its_configuration_founded(tmp_path):
    with Cluster(tmp_path / "own", nodes=1) as cluster:
        home = cluster.folder / "n1"
        cluster.client().create_collection("foreign")
        cluster.stop(0)
        shutil.copytree(home, tmp_path / "first")
        give_folders(home, None, [])
        (home / "cluster-id").unlink()
        cluster.start(0)
        cluster.run("cluster", "found")
        for refusal in "than the `cluster-id`", "doesn't name its cluster":
            cluster.stop(0)
            give_folders(home, tmp_path / "first")
            cluster.start(0)
            assert refusal in verdict(cluster)
            # A configuration that is read-only never gets it.
            (home / "cluster-id").unlink(missing_ok=True)


def test_a_cluster_of_one_takes_no_other_node(tmp_path):
    with Cluster(tmp_path / "one", nodes=1) as cluster:
        assert "takes no other" in cluster.refuse("cluster", "add", "--folder", cluster.folder, "127.0.0.1")
        assert not (cluster.folder / "n2").exists()
    with Cluster(tmp_path / "two", nodes=2) as cluster:
        cluster.run("cluster", "drain", "n2")
        assert "takes no other" in cluster.run("cluster", "remove", "n2", "--url", cluster.urls[0])
        cluster.stop(1)
        # The new node has the address of the removed one.
        cluster.run("cluster", "add", "--folder", cluster.folder, cluster.urls[1].removeprefix("https://"))
        cluster.nodes[1]["command"][3] = str(cluster.folder / "n3/node.toml")
        cluster.start(1)
        assert "takes no other" in verdict(cluster, 1)
        assert len(cluster.http.get(f"{cluster.urls[0]}/v1/cluster").json()["nodes"]) == 1


def test_lone_nodes_of_two_clusters_may_have_their_configurations_in_one_folder(tmp_path):
    for name in ("first", "second"):
        with Cluster(tmp_path / name, nodes=1) as cluster:
            cluster.stop(0, signal.SIGTERM)
            home, moved = cluster.folder / "n1", tmp_path / f"{name}.toml"
            paths = r'"(data|marks|\w+\.pem|\w+\.key)"'
            moved.write_text(re.sub(paths, rf'"{home}/\1"', (home / "node.toml").read_text()))
            (home / "cluster-id").rename(tmp_path / f"{name}.toml.cluster-id")
            cluster.nodes[0]["command"][3] = str(moved)
            cluster.start(0)
            assert verdict(cluster) == "ready"
