"""A cluster is founded once, and not again by a machine that replaces its seed."""

import shutil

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
