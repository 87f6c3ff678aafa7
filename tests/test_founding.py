"""A cluster is founded once, and not again by a machine that replaces its seed."""

import os
import re
import shutil
import signal
import subprocess

import pytest

from support import Cluster, eventually


def test_a_lone_seed_on_a_new_machine_founds_a_cluster_only_if_it_is_permitted_and_asked(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=1) as cluster:
        marks = cluster.folder / "n1/marks"
        eventually("the permission to be used up", lambda: not (marks / "may-found").exists())
        cluster.stop(0)
        cluster.wipe(0)
        shutil.rmtree(marks)
        cluster.start(0)
        eventually("the refusal", lambda: "no permission to found" in cluster.run("status"))
        assert "no permission" in cluster.refuse("cluster", "found")
        cluster.stop(0)
        (marks / "may-found").touch()
        cluster.start(0)
        eventually("the request", lambda: "tideline cluster found" in cluster.run("status"))
        cluster.run("cluster", "found")
        cluster.wait_until_ready()
        assert "founded already" in cluster.refuse("cluster", "found")


def test_seeds_on_old_copies_from_before_their_first_start_found_no_second_cluster(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.client().create_collection("cases")
        cluster.run("cluster", "init", "--folder", tmp_path / "new", "a", "b")
        two_hours_ago = int((tmp_path / "new/n1/marks/may-found").read_text()) - 7200
        # Release 0.7.0 wrote an empty file.
        for content, times in (f"{two_hours_ago}\n", None), ("", (two_hours_ago, two_hours_ago)):
            for index in range(3):
                cluster.stop(index)
                cluster.wipe(index)
                permit = cluster.folder / f"n{index + 1}/marks/may-found"
                shutil.rmtree(permit.parent)
                permit.parent.mkdir()
                permit.write_text(content)
                os.utime(permit, times)
            for index in range(3):
                cluster.start(index)
            eventually("the request", lambda: "`tideline cluster found` on this" in cluster.run("status"))
            cluster.run("cluster", "found")
            cluster.wait_until_ready()


def test_a_node_refuses_both_folders_of_another_clusters_only_voter(tmp_path):
    with Cluster(tmp_path / "foreign", nodes=1) as foreign:
        foreign.client().create_collection("foreign")
    with Cluster(tmp_path / "own", nodes=1) as cluster:
        cluster.stop(0)
        home = cluster.folder / "n1"
        for name in "data", "marks":
            shutil.rmtree(home / name)
            shutil.copytree(foreign.folder / "n1" / name, home / name)
        assert "another cluster" in cluster.refuse("node", "--config", home / "node.toml")
        assert subprocess.run(["diff", "-r", home / "data", foreign.folder / "n1/data"]).returncode == 0

        # Without both ids the node waits, also after a restart. The marks of 0.6.0 have no record.
        own_id = (home / "setup-id").read_text()
        for lacking in ["setup-id"], [], ["marks/setup-id"], ["marks/authority-digest"]:
            for name in lacking:
                (home / name).unlink()
            if not (home / "marks/authority-digest").exists():
                (home / "setup-id").write_text(own_id)
            cluster.start(0)
            eventually("the wait", lambda: "under another configuration" in cluster.run("status"))
            cluster.stop(0)

        # A configuration that was made anew adopts the folders once an operator says so.
        cluster.start(0)
        eventually("the wait", lambda: "under another configuration" in cluster.run("status"))
        cluster.run("cluster", "force-recovery", "--accept-data-loss")
        eventually("the record", (home / "marks/setup-id").exists)
        assert (home / "marks/setup-id").read_text().startswith(own_id)
        cluster.stop(0)
        cluster.start(0)
        cluster.wait_until_ready()
        cluster.client().collection("foreign").describe()


def test_a_lone_voter_without_marks_refuses_the_data_of_another_cluster(tmp_path):
    with Cluster(tmp_path / "foreign", nodes=1) as foreign:
        foreign.client().create_collection("foreign")
    with Cluster(tmp_path / "own", nodes=1) as cluster:
        home = cluster.folder / "n1"
        eventually("the record", (home / "cluster-id").exists)
        cluster.stop(0)
        for name in "data", "marks":
            shutil.rmtree(home / name)
        shutil.copytree(foreign.folder / "n1/data", home / "data")
        refusal = "under another configuration"
        for _ in range(2):
            cluster.start(0)
            eventually("the verdict", lambda: re.search(f"foreign|{refusal}", cluster.run("status")))
            assert refusal in cluster.run("status")
            cluster.stop(0)


def test_a_lone_voter_needs_no_operator_after_an_upgrade_or_the_loss_of_its_setup_id(tmp_path):
    with Cluster(tmp_path / "own", nodes=1) as cluster:
        for lacking in (
            ["setup-id", "marks/setup-id", "marks/authority-digest"],
            ["setup-id"],
            ["marks/setup-id"],
        ):
            cluster.stop(0)
            for name in lacking:
                (cluster.folder / "n1" / name).unlink()
            cluster.start(0)
            cluster.wait_until_ready()


KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


@pytest.mark.parametrize("has_record", [True, pytest.param(False, marks=KNOWN_ISSUE)])
def test_a_node_refuses_the_folders_of_another_cluster_that_its_configuration_founded(tmp_path, has_record):
    with Cluster(tmp_path / "own", nodes=1) as cluster:
        home = cluster.folder / "n1"
        cluster.client().create_collection("foreign")
        cluster.stop(0)
        for name in "data", "marks":
            shutil.move(home / name, tmp_path / name)
            (home / name).mkdir()
        (home / "marks/may-found").touch()
        (home / "cluster-id").unlink(missing_ok=True)
        cluster.start(0)
        eventually("the request", lambda: "tideline cluster found" in cluster.run("status"))
        cluster.run("cluster", "found")
        eventually("the record", (home / "cluster-id").exists)
        cluster.stop(0)
        for name in "data", "marks":
            shutil.rmtree(home / name)
            shutil.move(tmp_path / name, home / name)
        if not has_record:
            # A configuration that is read-only never gets it.
            (home / "cluster-id").unlink()
        cluster.start(0)
        refusal = "under another configuration"
        eventually("the verdict", lambda: re.search(f"foreign|{refusal}", cluster.run("status")))
        assert refusal in cluster.run("status")


def test_lone_nodes_of_two_clusters_may_have_their_configurations_in_one_folder(tmp_path):
    def says(cluster):
        answer = cluster.http.get(f"{cluster.urls[0]}/readyz")
        return "ready" if answer.status_code == 200 else "an operator" in answer.text and answer.text

    for name in ("first", "second"):
        with Cluster(tmp_path / name, nodes=1) as cluster:
            cluster.stop(0, signal.SIGTERM)
            home, moved = cluster.folder / "n1", tmp_path / f"{name}.toml"
            paths = r'"(data|marks|\w+\.pem|\w+\.key)"'
            moved.write_text(re.sub(paths, rf'"{home}/\1"', (home / "node.toml").read_text()))
            (home / "marks/setup-id").unlink()
            cluster.nodes[0]["command"][3] = str(moved)
            cluster.start(0)
            assert eventually("a verdict", lambda: says(cluster)) == "ready"
