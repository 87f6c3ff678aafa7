"""A key that the other nodes have begun to refuse does nothing through a node that had stalled."""

import os
import re
import signal
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from support import TIMEOUT_S, Cluster, eventually
from test_replaced_keys import set_hash, status_with
from test_sign_on import send

STALLED = 3
#: These answer without a key, or must work without a quorum.
UNCONFIRMED = re.compile(
    r"/(livez|readyz|metrics|v1/(sign-in|whoami|cluster(/(replicas|usage|found|go-on-without|force-recovery))?))"
)


def routes_that_need_a_quorum(cluster):
    paths = send(cluster, "none", "GET /openapi.json").json()["paths"]
    named = {"{name}": "cases", "{label}": "kept", "{key}": "minted", "{node}": "n9", "{what}": "access"}
    queries = {"/v1/collections/{name}/holds": "?label=kept", "/v1/grants": "?group=x"}
    return [
        (method.upper(), re.sub(r"{\w+}", lambda it: named.get(it[0], "x"), path + queries.get(path, "")))
        for path, methods in paths.items()
        for method in methods
        if not UNCONFIRMED.fullmatch(path)
    ]


def connection_with(cluster, key):
    address = cluster.urls[STALLED].removeprefix("https://")
    connection = HTTPSConnection(address, context=cluster.trust, timeout=TIMEOUT_S)
    connection.request("GET", "/v1/whoami", headers={"Authorization": f"Bearer {key}"})
    assert connection.getresponse().read()
    return connection


@pytest.mark.parametrize("name", ["root", "monitor"])
def test_a_replaced_key_is_refused_on_every_route_of_a_node_that_was_paused(tmp_path, name):
    with Cluster(tmp_path / "cluster", nodes=4) as cluster:
        cases = cluster.client().create_collection("cases", shards=1)
        cases.write([{"id": "x", "text": "advice of counsel"}])
        cases.place_hold("kept")
        old = (cluster.folder / f"{name}.key").read_text().strip()
        assert send(cluster, old, "GET /v1/collections", node=STALLED).status_code == 200
        connections = {route: connection_with(cluster, old) for route in routes_that_need_a_quorum(cluster)}
        os.kill(cluster.nodes[STALLED]["pid"], signal.SIGSTOP)
        try:
            set_hash(cluster, 0, name, cluster.run("key", "root", "new.key").strip())
            cluster.stop(0)
            cluster.start(0)
            eventually("the refusal", lambda: all(status_with(cluster, old, it) == 401 for it in range(3)))
            for (method, path), connection in connections.items():
                body = None if method == "GET" else '{"role": "admin"}' if "/keys/" in path else "{}"
                connection.request(method, path, body, {"Authorization": f"Bearer {old}"})
        finally:
            os.kill(cluster.nodes[STALLED]["pid"], signal.SIGCONT)
        statuses = {route: connection.getresponse().status for route, connection in connections.items()}
        # A search that is refused for its own sake never reads the log, and tells nothing.
        is_search = re.compile(r".*/(search|searches|explain|terms|embed|rerun)").fullmatch
        let_in = {
            route: status
            for route, status in statuses.items()
            if status not in {401, 503} and not (is_search(route[1]) and status in {400, 403})
        }
        assert let_in == {}
        root = Path("new.key").read_text().strip() if name == "root" else cluster.key
        assert cluster.client(cluster.urls[:3], key=root).collection("cases").describe()["holds"] == ["kept"]
