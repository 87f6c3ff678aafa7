"""The circumstances of two failures that were each seen once, and never again."""

import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from support import Cluster, eventually
from test_archives import Case
from test_slow_links import in_background
from zones import ZonedCluster


def test_no_write_finds_its_shard_unavailable_while_its_replicas_fail_in_turn(tmp_path):
    """Each node is struck as soon as the last is ready again. Two that hold no replicas take the writes."""
    is_over = threading.Event()

    def write(node):
        codes = []
        while not is_over.wait(0.02):
            body = {"upsert": [{"id": f"{node}-{len(codes)}"}]}
            codes.append(case.send("POST", "/write", body, node).json().get("error", {}).get("code"))
        return codes

    with Cluster(tmp_path / "cluster", nodes=5) as cluster, ThreadPoolExecutor() as pool:
        for name in "n1", "n2":
            cluster.run("cluster", "drain", name)
        case = Case(cluster, shards=4, replicas=3)
        cluster.client().collection(case.name).write([{"id": "first"}])
        writers = pool.map(write, (0, 1))
        try:
            for turn, index in enumerate([2, 3, 4] * 2):
                if turn % 2:
                    os.kill(cluster.nodes[index]["pid"], signal.SIGSTOP)
                    time.sleep(3)
                    os.kill(cluster.nodes[index]["pid"], signal.SIGCONT)
                else:
                    cluster.stop(index)
                    time.sleep(3)
                    cluster.start(index)
                cluster.wait_until_ready()
        finally:
            is_over.set()
        codes = [code for each in writers for code in each]
        assert None in codes and "shard_unavailable" not in codes
        assert cluster.client().collection(case.name).ranking().count > codes.count(None)


def relay_without_closing(listener, address, sockets):
    """It passes on no close, and swallows the connections to a node that is down."""

    def pass_on(source, target):
        with suppress(OSError):
            while chunk := source.recv(1 << 16):
                target.sendall(chunk)

    with suppress(OSError):
        while caller := sockets.enter_context(listener.accept()[0]):
            with suppress(OSError):
                called = sockets.enter_context(socket.create_connection(address))
                in_background(pass_on, caller, called)
                in_background(pass_on, called, caller)


@pytest.mark.parametrize("after_s", [0, 1])
def test_a_node_that_restarts_early_behind_a_proxy_answers_its_peers(tmp_path, after_s):
    with ExitStack() as sockets, ZonedCluster(tmp_path / "cluster", "abc") as cluster:
        for url in cluster.urls:
            host, port = url.removeprefix("http://").split(":")
            listener, port = sockets.enter_context(socket.create_server(("127.0.0.1", 0))), int(port) + 1
            direct, proxied = (
                f'peer_address = "{name}:{number}"' for name, number in [(host, port), listener.getsockname()]
            )
            for config in tmp_path.glob("cluster/n?/node.toml"):
                assert direct in config.read_text()
                config.write_text(config.read_text().replace(direct, proxied))
            in_background(relay_without_closing, listener, (host, port), sockets)
        for index in range(3):
            cluster.start(index)
        time.sleep(after_s)
        cluster.stop(0)
        cluster.start(0)
        cluster.wait_until_ready()
        url = f"{cluster.urls[1]}/v1/collections/cases"
        eventually("the collection", lambda: cluster.http.put(url, json={"replicas": 3}).is_success)
        cluster.wait_until_ready()
        # Every majority now needs an answer from the node that restarted.
        cluster.stop(2)
        write = {"upsert": [{"id": "a"}]}
        eventually("a write", lambda: cluster.http.post(f"{url}/write", json=write).is_success)
