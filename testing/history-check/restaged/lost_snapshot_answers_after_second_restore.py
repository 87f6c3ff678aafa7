"""A snapshot that a restore lost is answered again, with status 200 and other hits, after one more backup and restore.

A collection is backed up, gets one more write (snapshot S), is dropped and is restored. A search of S then rightly fails
with `snapshot_purged`. Later the collection is backed up and restored once more, which is the only way to change its shards.
The new seal claims every number from the collection's creation to the present, so S is answered again, without its write,
and with a signed receipt that names S.

It should still be `snapshot_purged`.

    python3 lost_snapshot_answers_after_second_restore.py PROGRAM [--control]      # the control restores only once
"""

import os
import subprocess
import sys

from cluster import Cluster, call

PROGRAM, CONTROL = sys.argv[1], "--control" in sys.argv
os.environ["TIDELINE_THREADS"] = "2"

with Cluster(PROGRAM, 1) as cluster:
    cluster.wait_ready()
    node = cluster.nodes[0]

    def tideline(command):
        arguments = [PROGRAM, command, "cases", "--archive", cluster.folder / "archive", "--url", node["url"]]
        if subprocess.run(arguments, capture_output=True).returncode:
            sys.exit(2)

    def write(name):
        return call(node, "POST", "/v1/collections/cases/write", {"upsert": [{"id": name, "text": "price"}]})[
            1
        ]["snapshot"]

    def search(snapshot):
        status, body = call(
            node, "POST", "/v1/collections/cases/search", {"text": "price", "snapshot": snapshot}
        )
        return status, [hit["id"] for hit in body["hits"]] if status == 200 else body["error"]["code"]

    def drop_and_restore():
        status, body = call(node, "DELETE", "/v1/collections/cases")
        if status == 429:
            call(node, "DELETE", f"/v1/collections/cases?position={body['error']['position']}")
        tideline("restore")

    cluster.create("cases")
    write("A")
    tideline("backup")
    snapshot = write("B")
    answers = [search(snapshot)]
    drop_and_restore()
    answers.append(search(snapshot))
    if not CONTROL:
        tideline("backup")
        drop_and_restore()
        answers.append(search(snapshot))

print(f"the same search of snapshot {snapshot}, at first and after each restore:", *answers)
sys.exit(1 if answers[-1][0] == 200 and answers[-1] != answers[0] else 0)
