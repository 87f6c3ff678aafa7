"""A lost shard whose only files are behind, damaged, and too large to be checked at a start."""

import shutil
from pathlib import Path

import numpy as np

from support import Cluster, eventually
from test_upgrade import status


def test_a_damaged_replica_that_is_behind_does_not_hide_that_its_shard_is_lost(tmp_path):
    def replicas():
        return [it for shard in status(cluster).get("shards", []) for it in shard["replicas"]]

    def segments():
        return folders[2].glob("shards/*/*.segment")

    with Cluster(tmp_path / "cluster") as cluster:
        folders = [Path(node["data"]) for node in cluster.nodes]
        cases = cluster.client().create_collection("cases", dimensions=1024, shards=1)
        dice = np.random.default_rng(0)
        while sum(it.stat().st_size for it in segments()) < 20 << 20:
            records = [{"id": dice.bytes(8).hex()} for _ in range(2000)]
            cases.upload(records, dice.normal(size=(2000, 1024)).astype("float32"))
        eventually("the checkpoints", lambda: all(it.get("checkpoint") for it in replicas()))
        count = cases.search(count=True).count
        cluster.stop(2)
        cases.write([{"id": "last"}])
        cluster.run("backup", "--archive", "archive")
        for index in 0, 1:
            cluster.stop(index)
            for name in "shards", "parts":
                shutil.rmtree(folders[index] / name)
        file = min(segments(), key=lambda it: it.stat().st_mtime_ns)
        content = bytearray(file.read_bytes())
        content[len(content) // 2] ^= 1
        file.write_bytes(content)
        for index in range(3):
            cluster.start(index)
        eventually("the loss", lambda: cluster.run("status").count("lost: ") == 3)
        cluster.run("restore", "cases", "--archive", "archive", "--lost-shard", 0)
        cluster.wait_until_ready()
        assert cases.search(count=True).count == count + 1
