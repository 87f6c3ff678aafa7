"""The Python clients go on after a connection, an event loop or the main thread has ended."""

import os
import select
import socket
import subprocess
import sys
import threading
from contextlib import contextmanager, suppress

import pytest

from support import ROOT, TIMEOUT_S


@contextmanager
def firewall(url):
    """Gives a URL that leads to `url`, and a function after which the connections so far stay silent."""
    host, port = url.rsplit(":", 1)
    peers, silent, is_over = {}, [], threading.Event()

    def pass_on(source):
        with suppress(OSError):
            if chunk := source.recv(1 << 16):
                return peers[source].sendall(chunk)
        return silent.append(source)

    def serve():
        while not is_over.is_set():
            for ready in select.select([listener, *(peers.keys() - silent)], [], [], 0.02)[0]:
                if ready is listener:
                    caller, called = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                    peers.update({caller: called, called: caller})
                elif ready not in silent:
                    pass_on(ready)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        thread = threading.Thread(target=serve)
        thread.start()
        try:
            yield f"{host}:{listener.getsockname()[1]}", lambda: silent.extend(peers)
        finally:
            is_over.set()
            thread.join()
            for connection in peers:
                connection.close()


def output_of(cluster, script):
    env = os.environ | cluster.env | {"PYTHONPATH": str(ROOT / "python")}
    return subprocess.check_output([sys.executable, "-c", script], env=env, text=True, timeout=TIMEOUT_S)


@pytest.mark.parametrize("http2", [False, True])
def test_a_connection_that_has_gone_silent_is_replaced(cluster, empty, http2):
    with (
        firewall(cluster.urls[0]) as (url, forget),
        cluster.client(url, http2=http2, timeout_s=3, retry_for_s=20) as client,
    ):
        cases = client.collection(empty.name)
        cases.write([{"id": "a"}])
        forget()
        assert [hit.id for hit in cases.search().hits] == ["a"]


def test_an_asynchronous_client_works_in_a_fork_and_in_another_event_loop(cluster, empty):
    script = f"""
import asyncio, multiprocessing, tideline
cases = tideline.AsyncClient().collection({empty.name!r})
write = lambda id: asyncio.run(cases.write([dict(id=id)]))
write("before")
child = multiprocessing.get_context("fork").Process(target=write, args=["child"])
child.start()
child.join()
write("later")
"""
    output_of(cluster, script)
    assert [hit.id for hit in empty.search().hits] == ["before", "child", "later"]


def test_an_upload_in_a_thread_outlasts_the_main_thread(cluster, empty):
    script = f"""
import threading, tideline
def records():
    threading.main_thread().join()
    yield from (dict(id=number) for number in range(3000))
cases = tideline.Client().collection({empty.name!r})
threading.Thread(target=lambda: print(cases.upload(records()).inserted)).start()
"""
    assert output_of(cluster, script) == "3000\n"
