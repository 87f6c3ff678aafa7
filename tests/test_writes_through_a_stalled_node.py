"""A write with the root key is judged by the read of the log that it makes anyway, and by no other."""

import json
import os
import signal

from support import Cluster, eventually
from test_replaced_keys import set_hash, status_with
from test_sign_on import send
from test_stalled_nodes_and_keys import STALLED, connection_with

ROUTE = "/v1/collections/cases/write"
FIRST = {"upsert": [{"id": "x", "text": "advice of counsel"}], "idempotency_key": "first"}
WRITES = {
    "an upsert": {"upsert": [{"id": "y", "text": "forged"}]},
    "a large upsert": {"upsert": [{"id": f"y{it}", "text": "forged " * 10} for it in range(1000)]},
    "a delete": {"delete": ["x"]},
    "a patch": {"patch": [{"id": "x", "set": {"hot": True}}]},
    "a conditional write": {"delete": ["x"], "if_unchanged_since": 0},
    "a retry": FIRST,
    "an unknown attribute": {"upsert": [{"id": "y", "attributes": {"unknown": 1}}]},
    "no write at all": [],
}


def test_a_replaced_root_key_neither_writes_nor_learns_an_outcome_through_a_node_that_was_paused(tmp_path):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        old = cluster.key
        cluster.client().create_collection("cases", shards=1, attributes={"hot": "boolean"})
        first = send(cluster, old, f"POST {ROUTE}", FIRST, node=STALLED).json()["snapshot"]
        connections = {name: connection_with(cluster, old) for name in WRITES}
        os.kill(cluster.nodes[STALLED]["pid"], signal.SIGSTOP)
        try:
            new = cluster.run("key", "root", "new.key").strip()
            set_hash(cluster, 0, "root", new)
            cluster.stop(0)
            cluster.start(0)
            eventually("the refusal", lambda: all(status_with(cluster, old, it) == 401 for it in range(3)))
            for name, connection in connections.items():
                connection.request(
                    "POST", ROUTE, json.dumps(WRITES[name]), {"Authorization": f"Bearer {old}"}
                )
        finally:
            os.kill(cluster.nodes[STALLED]["pid"], signal.SIGCONT)
        statuses = {name: connection.getresponse().status for name, connection in connections.items()}
        assert {name: status for name, status in statuses.items() if status not in {401, 503}} == {}
        with open("new.key") as file:
            cases = cluster.client(cluster.urls[:3], key=file.read().strip()).collection("cases")
        assert cases.describe()["snapshot"] == first
