"""Who may have purged content, once a force has lost the end of the log."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest

from support import Cluster, eventually
from test_archives import Case
from test_runbook import force_recovery, replace_disks
from test_upgrade import status
from zones import ZonedCluster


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
        cluster.run("cluster", "confirm", "holds", "--folder", cluster.folder)
        eventually("the purge", lambda: case.send("POST", "/purge", {"ids": ["a"]}).is_success)
        eventually("the other nodes", lambda: set(case.ok("GET", "")["erasing"]) <= {"n4"})
        assert case.ok("GET", "")["erasing"] == ["n4"] and has_the_text()
        cluster.start(3)
        eventually("the end of the purge", lambda: not case.ok("GET", "")["erasing"])
        assert not has_the_text()


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_node_that_joined_in_the_lost_stretch_is_erasing_until_it_has_looked_at_its_disk(
    tmp_path, is_removed
):
    def has_the_text():
        return subprocess.run(["grep", "-rqs", "zzsecret", home / "data"]).returncode == 0

    def erasing():
        return cluster.http.get(url).json()["erasing"]

    folder, home = tmp_path / "cluster", tmp_path / "cluster/n4"
    with ZonedCluster(folder, "abc") as cluster:
        cluster.env = {"TIDELINE_URL": ",".join(cluster.urls)}
        cluster.start_zones("abc")
        url = f"{cluster.urls[0]}/v1/collections/cases"
        cluster.run("collection", "create", "cases", "--shards=1")
        write = {"upsert": [{"id": "a", "text": "zzsecret"}]}
        eventually("the write", lambda: cluster.http.post(f"{url}/write", json=write).is_success)
        cluster.stop(0)
        host = cluster.urls[0].removeprefix("http://").replace(".1:", ".4:")
        cluster.run("cluster", "add", "--folder", folder, f"{host}@a")
        command = [*cluster.nodes[0]["command"][:-1], home / "node.toml"]
        cluster.nodes.append({"command": command, "log": home / "node.log"})
        cluster.urls.append(f"http://{host}")
        cluster.start(3)
        cluster.wait_until_ready(1, 2, 3)
        cluster.run("cluster", "drain", "n1")
        for index in 3, 2, 1:
            cluster.stop(index)
        for lost in "n2/data", "n2/marks", "n3/data", "n3/marks":
            shutil.rmtree(folder / lost)
        for index in range(3):
            cluster.start(index)
        force_recovery(cluster)
        cluster.run("cluster", "confirm", "holds", "--folder", folder)
        eventually("the purge", lambda: cluster.http.post(f"{url}/purge", json={"ids": ["a"]}).is_success)
        eventually("the other nodes", lambda: set(erasing()) <= {"n4"})
        assert erasing() == ["n4"] and has_the_text()
        if is_removed:
            cluster.run("cluster", "remove", "n4")
        else:
            cluster.start(3)
        eventually("the end of the purge", lambda: cluster.http.get(url).json().get("erasing") == [])
        assert has_the_text() == is_removed
        if is_removed:
            # Its disk may have the only copy of a lost write, so it deletes nothing.
            cluster.start(3)
            eventually(
                "its removal", lambda: "a removed node" in cluster.http.get(f"http://{host}/readyz").text
            )
            time.sleep(3)
            assert has_the_text()


@pytest.mark.parametrize("trace", ["peers.toml", "marks"])
def test_every_node_names_a_forgotten_node_that_one_of_them_remembers(tmp_path, trace):
    purge_without_the_forgotten_node(tmp_path / "cluster", trace)


def test_a_purge_waits_for_a_forgotten_node_that_only_the_folder_remembers(tmp_path):
    purge_without_the_forgotten_node(tmp_path / "cluster", "folder")


def test_a_purge_waits_for_a_forgotten_node_that_no_other_remembers(tmp_path):
    purge_without_the_forgotten_node(tmp_path / "cluster", None)


def purge_without_the_forgotten_node(folder, trace):
    """n5 joins in the lost stretch. Its `trace` is the seeds' `peers.toml`, n4's marks or the folder."""

    def has_the_text():
        return subprocess.run(["grep", "-rqs", "zzsecret", folder / "n5/data"]).returncode == 0

    def erasing():
        return cluster.http.get(url).json().get("erasing", ["no answer"])

    with ZonedCluster(folder, "abcd") as cluster:
        cluster.env = {"TIDELINE_URL": ",".join(cluster.urls)}
        cluster.start_zones("abcd")
        url = f"{cluster.urls[3]}/v1/collections/cases"
        cluster.run("cluster", "drain", "n4")
        cluster.run("collection", "create", "cases", "--shards=1")
        write = {"upsert": [{"id": "a", "text": "zzsecret"}]}
        eventually("the write", lambda: cluster.http.post(f"{url}/write", json=write).is_success)
        search = f"{cluster.urls[0]}/v1/collections/cases/search"
        eventually("n1 to have it", lambda: cluster.http.post(search, json={}).is_success)
        cluster.stop(0)
        if trace != "marks":
            cluster.stop(3)
        host = cluster.urls[0].removeprefix("http://").replace(".1:", ".5:")
        peers = {it: it.read_text() for it in folder.glob("n?/peers.toml")}
        cluster.run("cluster", "add", "--folder", folder, f"{host}@a")
        if trace != "peers.toml":
            for file, text in peers.items():
                file.write_text(text)
        command = [*cluster.nodes[0]["command"][:-1], folder / "n5/node.toml"]
        cluster.nodes.append({"command": command, "log": folder / "n5/node.log"})
        cluster.urls.append(f"http://{host}")
        cluster.start(4)
        cluster.wait_until_ready(1, 2, 4)
        cluster.run("cluster", "drain", "n1")
        if trace == "marks":
            address = host.split(":")[0].encode()
            eventually("the mark", lambda: address in (folder / "n4/marks/seen").read_bytes())
            cluster.stop(3)
        for index in 4, 2, 1:
            cluster.stop(index)
        for lost in "n2/data", "n2/marks", "n3/data", "n3/marks":
            shutil.rmtree(folder / lost)
        for index in range(3):
            cluster.start(index)
        force_recovery(cluster)
        cluster.start(3)
        cluster.wait_until_ready(3)
        assert "--folder" in cluster.refuse("cluster", "confirm", "holds")
        bare = cluster.http.put(f"{cluster.urls[0]}/v1/cluster/confirmed/holds")
        assert bare.status_code == 400 and "last_node" in bare.text
        assert cluster.http.post(f"{url}/purge", json={"ids": ["a"]}).status_code == 409
        # An operator who names too low a number leaves it to the nodes to remember n5.
        known = {"folder": ["--folder", folder], None: ["--last-node=5"]}.get(trace, ["--last-node=4"])
        cluster.run("cluster", "confirm", "holds", *known)
        eventually("the purge", lambda: cluster.http.post(f"{url}/purge", json={"ids": ["a"]}).is_success)
        eventually("the other nodes", lambda: set(erasing()) <= {"n5"})
        for node in cluster.urls[:4]:
            url = f"{node}/v1/collections/cases"
            eventually("an answer", lambda: erasing() != ["no answer"])
            assert erasing() == ["n5"] and has_the_text(), node
        cluster.start(4)
        eventually("the end of the purge", lambda: erasing() == [])
        assert not has_the_text()
