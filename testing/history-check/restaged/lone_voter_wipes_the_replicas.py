"""In a cluster that grew from one node to three, replacing ONE machine makes the other two delete all the data.

A cluster is founded on one node (or two), gains nodes, and has a collection with three replicas, as in the runbook's
"More replicas". n1 stays the only voter. Its machine is replaced: it gets its node.toml and certificates, and neither
`data` nor `marks`, which docs/reference/faults.md calls "one lost disk". n1 founds a new, empty cluster. n2 and n3
each hold every document, and at their next restart they take the new log for their own and delete their replicas.

--old gives n1 an old `data` instead, with the same result.

The cluster should keep the documents, or refuse by name and leave the replicas on the disks.

--control only restarts n1.
"""

import os
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, call, wait_until

newest, flags = sys.argv[1], sys.argv[2:]
program = os.environ["TIDELINE_PREVIOUS"]  # Only a cluster of 0.8.0 can grow from one node.


def add_node(cluster):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    folder, name = cluster.folder / "cluster", f"n{len(cluster.nodes) + 1}"
    subprocess.run([program, "cluster", "add", "--folder", folder, f"127.0.0.1:{port}"], capture_output=True)
    command = [program, "node", "--config", folder / name / "node.toml"]
    cluster.nodes.append(
        {"name": name, "url": f"http://127.0.0.1:{port}", "data": folder / name / "data", "command": command}
    )
    cluster.restart(cluster.nodes[-1])
    cluster.wait_ready()


def count(node):
    status, body = call(node, "POST", "/v1/collections/cases/search", {"count": True, "timeout_ms": 2000})
    return body["count"] if status == 200 else body["error"]["code"] if status else "down"


def main():
    with Cluster(program, 1) as cluster:
        for _ in range(2):
            add_node(cluster)
        for node in cluster.nodes:
            cluster.kill(node)
            node["command"][0] = newest
            cluster.restart(node)
            cluster.wait_ready()
        wait_until(lambda: call(cluster.nodes[0], "GET", "/v1/cluster")[1]["version"] == 7, "version 7")
        n1, *others = cluster.nodes
        files = lambda: sum(
            path.is_file() for node in others for path in Path(node["data"]).glob("shards/*/*")
        )
        shutil.copytree(n1["data"], cluster.folder / "old")
        cluster.create("cases", shards=2, replicas=3)
        assert (
            call(n1, "POST", "/v1/collections/cases/write", {"upsert": [{"id": str(i)} for i in range(100)]})[
                0
            ]
            == 200
        )
        time.sleep(24)  # Every replica saves a checkpoint.
        assert (before := files())

        cluster.kill(n1)
        if "--control" not in flags:
            shutil.rmtree(n1["data"])
            if "--old" in flags:
                shutil.copytree(cluster.folder / "old", n1["data"])
            else:
                shutil.rmtree(Path(n1["data"]).parent / "marks")
        cluster.restart(n1)
        time.sleep(5)
        for node in others:
            cluster.kill(node)
            cluster.restart(node)
            time.sleep(4)
        answers = [count(node) for node in cluster.nodes]
        seen = f"the nodes answer {answers}; n2 and n3 have {files()} of their {before} files of shards"
        return (1, f"BUG: {seen}") if not files() or {0, "not_found"} & set(answers) else (0, f"ok: {seen}")


try:
    code, seen = main()
except (AssertionError, OSError) as error:
    code, seen = 2, f"could not stage it: {error!r}"
print(seen)
sys.exit(code)
