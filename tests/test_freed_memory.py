"""A small node has no room for memory that it has freed."""

import re
from pathlib import Path

from test_strangers_and_audit import CASES, MIB, Node


def test_a_small_node_keeps_no_memory_that_it_has_freed(tmp_path):
    """The body is freed as soon as it is parsed, and so long before the answer."""

    def used_mib():
        return (
            int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10
        )

    with Node(tmp_path, "--memory-limit", "256MiB") as node:
        before_mib, body = used_mib(), b'{"upsert": [{"id": "ABC-2"}]}' + b" " * (30 * MIB)
        with node.begin(f"POST {CASES}/write", "long", len(body), body) as client:
            assert client.recv(12) == b"HTTP/1.1 200"
        assert used_mib() - before_mib < 25
