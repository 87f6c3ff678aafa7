"""What becomes of a write whose client hangs up without waiting for the answer."""

import json
import socket
from contextlib import ExitStack, suppress

import pytest

from support import eventually
from test_strangers_and_audit import CASES, DATA, PING, PREFACE, RESET, SETTINGS, Node, frame, log_in, post


def count(node):
    return json.loads(node.ask(node.key, f"POST {CASES}/search", {"k": 1, "count": True})[1])["count"]


@pytest.mark.parametrize("words", [1, 12_000])
def test_a_write_that_was_sent_whole_lands_although_its_client_hangs_up_at_once(tmp_path, words):
    with Node(tmp_path, documents=False) as node:
        for number in range(20):
            body = json.dumps({"upsert": [{"id": str(number), "text": "a " * words}]}).encode()
            node.begin(f"POST {CASES}/write", "hasty", len(body), body).close()
        eventually("all of the writes", lambda: count(node) == 20)


def test_a_write_whose_body_is_cut_short_is_refused(tmp_path):
    """What arrives is a whole write in JSON, but shorter than was announced."""
    with Node(tmp_path, documents=False) as node:
        body = json.dumps({"upsert": [{"id": "ABC-1"}]}).encode()
        with node.begin(f"POST {CASES}/write", "short", len(body) + 1, body) as client:
            client.shutdown(socket.SHUT_WR)
            assert client.recv(12) in (b"", b"HTTP/1.1 400")
        assert count(node) == 0


def http2_write(number, id_, words=1, key=None):
    """The frames of a whole write. Without a `key`, it uses the one that `log_in` has left."""
    head = post(number, "write")
    if key:
        bearer = f"Bearer {key}".encode()
        head = frame(head[3], head[4], 1 + 2 * number, head[9:-1] + b"\x57" + bytes([len(bearer)]) + bearer)
    body = json.dumps({"upsert": [{"id": str(id_), "text": "a " * words}]}).encode()
    pieces = [frame(DATA, 0, 1 + 2 * number, body[at : at + 16_000]) for at in range(0, len(body), 16_000)]
    return head + b"".join(pieces) + frame(DATA, 1, 1 + 2 * number)


def cancel(number):
    return frame(RESET, 0, 1 + 2 * number, (8).to_bytes(4, "big"))


@pytest.mark.parametrize("words", [1, 12_000])
@pytest.mark.parametrize("is_first", [True, False])
def test_an_http2_write_that_was_sent_whole_lands_although_its_client_hangs_up(tmp_path, words, is_first):
    with Node(tmp_path, documents=False) as node:
        for number in range(20):
            with node.connect() as client:
                if is_first:
                    client.sendall(PREFACE + frame(SETTINGS, 0, 0) + http2_write(0, number, words, node.key))
                else:
                    log_in(node, client).close()
                    client.sendall(http2_write(1, number, words))
        eventually("all of the writes", lambda: count(node) == 20)


def test_a_reset_drops_an_http2_write_only_if_its_body_has_not_ended(tmp_path):
    with Node(tmp_path, documents=False) as node, node.connect() as client:
        log_in(node, client)
        client.sendall(http2_write(1, "unended")[:-9] + cancel(1))
        client.sendall(b"".join(http2_write(number, number) + cancel(number) for number in range(2, 22)))
        eventually("all of the writes", lambda: count(node) >= 20)
        assert node.ask(node.key, f"GET {CASES}/documents/unended")[0] == 404


@pytest.mark.parametrize("limit_mib", [128, 256])
def test_rapid_resets_of_writes_keep_a_node_within_its_memory_limit(tmp_path, limit_mib):
    with Node(tmp_path, "--memory-limit", f"{limit_mib}MiB") as node, node.connect() as client:
        frames = log_in(node, client)
        for first in range(1, 30_000, 200):
            numbers = range(first, first + 200)
            client.sendall(b"".join(http2_write(number, "same") + cancel(number) for number in numbers))
            client.sendall(frame(PING, 0, 0, bytes(8)))
            next(kind for kind, _ in frames if kind == PING)
        assert node.peak_mib() <= limit_mib


def test_a_burst_of_thousands_of_writes_keeps_a_small_node_within_its_memory_limit(tmp_path):
    """No client hangs up. There are ten bursts, so that scheduling can't hide an excess."""
    writes = b"".join(http2_write(number, "same", 6000) for number in range(1, 50))
    for attempt in range(10):
        (folder := tmp_path / str(attempt)).mkdir()
        with Node(folder, "--memory-limit", "128MiB") as node, ExitStack() as clients:
            file_pages_mib = node.file_pages_mib()
            for _ in range(300):
                with suppress(OSError, StopIteration):
                    log_in(node, client := clients.enter_context(node.connect())).close()
                    client.sendall(writes)
            assert node.peak_mib() - min(file_pages_mib, node.file_pages_mib()) <= 128
