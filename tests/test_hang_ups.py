"""What becomes of a write whose client hangs up without waiting for the answer."""

import json
import socket

import pytest

from support import eventually
from test_strangers_and_audit import CASES, Node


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
