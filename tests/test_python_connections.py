"""The Python clients go on after a connection, an event loop or the main thread has ended."""

import os
import select
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

import h2.config
import h2.connection
import h2.events
import httpx
import pytest
from hyperframe.frame import GoAwayFrame

from support import ROOT, TIMEOUT_S
from tideline._http2 import Http2Client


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


@contextmanager
def lingering_proxy():
    """As nginx may, it sends GOAWAY and its last two answers in one piece, and leaves the connection open."""

    def serve():
        with listener.accept()[0] as caller:
            state, streams = h2.connection.H2Connection(h2.config.H2Configuration(client_side=False)), []
            state.initiate_connection()
            while len(streams) < 2 and (chunk := caller.recv(1 << 16)):
                events = state.receive_data(chunk)
                streams += [it.stream_id for it in events if isinstance(it, h2.events.StreamEnded)]
                caller.sendall(state.data_to_send())
            for stream in streams:
                state.send_headers(stream, [(":status", "200")], end_stream=True)
            caller.sendall(GoAwayFrame(last_stream_id=max(streams)).serialize() + state.data_to_send())
            is_over.wait()

    is_over = threading.Event()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            is_over.set()


def test_no_request_waits_out_its_timeout_on_a_connection_that_a_proxy_has_ended():
    def send(_):
        # After this error the client's transport sends a request again at once.
        with suppress(httpx.RemoteProtocolError):
            timeout = httpx.Timeout(20)
            client.request("GET", url, headers=httpx.Headers(), content=None, timeout=timeout, extensions={})
        return "ended"

    with lingering_proxy() as url, closing(Http2Client()) as client, ThreadPoolExecutor(2) as pool:
        assert list(pool.map(send, range(2))) == ["ended", "ended"]
