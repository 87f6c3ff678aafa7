"""A cluster whose nodes reach each other through proxies that pass bytes on slowly."""

import os
import re
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import httpx
import pytest

from support import PROGRAM, TIMEOUT_S, eventually, reserved_port

CASES = "/v1/collections/cases"
#: A frame of this size takes longer than a node that is silent is ever waited for.
LARGE_BYTES = 2_400_000
BYTES_A_SECOND = 600_000


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def pass_on(source, target, is_slow):
    with suppress(OSError), source, target:
        while chunk := source.recv(16_000):
            target.sendall(chunk)
            time.sleep(len(chunk) / BYTES_A_SECOND if is_slow.is_set() else 0)


def proxy(listener, port, is_slow):
    with suppress(OSError):
        while caller := listener.accept()[0]:
            try:
                called = socket.create_connection(("127.0.0.1", port))
            except OSError:
                caller.close()
                continue
            in_background(pass_on, caller, called, is_slow)
            in_background(pass_on, called, caller, is_slow)


@pytest.fixture
def nodes(tmp_path):
    """A client of each of two nodes, of which only one has the large document."""
    is_slow = threading.Event()
    with ExitStack() as cleanup:
        ports = [cleanup.enter_context(reserved_port()) for _ in range(4)]
        listeners = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        hosts = ["127.0.0.1:7700", "127.0.0.1:7710"]
        subprocess.check_output(
            [PROGRAM, "cluster", "init", "--insecure", "--folder", tmp_path / "c", *hosts]
        )
        for number, listener in enumerate(listeners):
            config = tmp_path / f"c/n{number + 1}/node.toml"
            text = re.sub(
                r"peer_listen = .*", f'peer_listen = "127.0.0.1:{ports[2 + number]}"', config.read_text()
            )
            config.write_text(text)
            for file in config.parent.glob("*.toml"):
                for advertised, its_proxy in zip((7701, 7711), listeners, strict=True):
                    file.write_text(
                        file.read_text().replace(f':{advertised}"', f':{its_proxy.getsockname()[1]}"')
                    )
            in_background(proxy, listener, ports[2 + number], is_slow)
            flags = ["--config", config, "--threads", "2", "--listen", f"127.0.0.1:{ports[number]}"]
            node = cleanup.enter_context(
                subprocess.Popen([PROGRAM, "node", *flags], stdout=subprocess.DEVNULL)
            )
            cleanup.callback(node.kill)
        clients = [
            cleanup.enter_context(
                httpx.Client(base_url=f"http://127.0.0.1:{port}", timeout=TIMEOUT_S, trust_env=False)
            )
            for port in ports[:2]
        ]
        for client in clients:
            eventually("a node", lambda client=client: succeeds(client, "GET", "/readyz"))
        schema = {"shards": 1, "replicas": 1, "attributes": {"tag": "keyword"}}
        eventually("the collection", lambda: succeeds(clients[0], "PUT", CASES, schema))
        write = {"upsert": [{"id": "large", "text": "memo " * (LARGE_BYTES // 5)}]}
        eventually("the write", lambda: succeeds(clients[0], "POST", f"{CASES}/write", write))
        is_slow.set()
        yield clients


def succeeds(client, method, path, body=None):
    with suppress(httpx.TransportError):
        return client.request(method, path, json=body).is_success


@pytest.mark.parametrize("large", ["answer", "request"])
def test_a_large_frame_gets_through_a_slow_link(nodes, large):
    tags = [os.urandom(100).hex() for _ in range(LARGE_BYTES // 200)]
    method, path, body = {
        "answer": ("GET", f"{CASES}/documents/large", None),
        "request": ("POST", f"{CASES}/search", {"filter": {"in": {"tag": tags}}}),
    }[large]
    with ThreadPoolExecutor() as pool:
        for answer in pool.map(lambda node: node.request(method, path, json=body), nodes):
            assert answer.is_success, answer.text


def test_a_large_write_gets_through_a_slow_link_whose_buffers_outlast_a_ping(nodes):
    mail = "/v1/collections/mail"
    nodes[0].put(mail, json={"shards": 1, "replicas": 2}).raise_for_status()
    documents = [{"id": str(number), "text": os.urandom(50_000).hex()} for number in range(60)]
    answer = nodes[0].post(f"{mail}/write", json={"upsert": documents})
    assert answer.is_success, answer.text


def test_a_large_frame_on_a_slow_link_does_not_hold_up_the_log(nodes):
    search = {"filter": {"in": {"tag": [os.urandom(100).hex() for _ in range(2 * LARGE_BYTES // 200)]}}}
    with ThreadPoolExecutor() as pool:
        searches = [pool.submit(node.post, f"{CASES}/search", json=search) for node in nodes]
        while not all(search.done() for search in searches):
            for answer in pool.map(lambda node: node.get(CASES), nodes):
                assert answer.is_success, answer.text
            time.sleep(0.1)
        assert all(search.result().is_success for search in searches)
