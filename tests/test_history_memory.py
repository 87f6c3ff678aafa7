"""What searches of old snapshots leave in memory must stay within the limit, and give way to writes."""

import json
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from support import eventually
from test_small_requests import MAIL, key_with, must, when_there_is_room
from test_strangers_and_audit import CASES, Node

LIMIT_MIB, DOCUMENTS = 64, 16_000


def is_done_merging(node):
    """A merge may rightly fill 90% of the limit. On a busy machine it hardly runs, but still holds that."""
    merges = node.metric("tideline_merges_total")
    for _ in range(30):
        time.sleep(0.1)
        if node.metric('tideline_memory_reserved_bytes{purpose="maintenance"}'):
            return False
    return node.metric("tideline_merges_total") == merges


@contextmanager
def node_with_history(folder, limit_mib):
    """A node with more history than it can hold, in ids and in the column `path`; and its snapshots."""
    with Node(folder, "--memory-limit", f"{limit_mib}MiB") as node:
        must(node, f"PUT {MAIL}", {"shards": 4, "attributes": {"path": "keyword", "privileged": "boolean"}})
        ids, snapshots = [os.urandom(125).hex() for _ in range(DOCUMENTS)], []
        for _ in range(16):
            for first in range(0, len(ids), 1000):
                some = [
                    {"id": id, "attributes": {"path": os.urandom(120).hex()}}
                    for id in ids[first : first + 1000]
                ]
                when_there_is_room(node, "write", {"upsert": some})
            snapshots.append(must(node, f"GET {MAIL}")["snapshot"])
        eventually("all writes to be saved", lambda: node.metric("tideline_longest_write_queue") == 0)
        eventually("the merges to end", lambda: is_done_merging(node))
        yield node, snapshots


@pytest.fixture(scope="module")
def rewritten(tmp_path_factory):
    with node_with_history(tmp_path_factory.mktemp("node"), LIMIT_MIB) as made:
        yield made


def resident_kib(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return {field: int(kib) for field, kib in re.findall(r"(VmHWM|RssAnon|RssFile):\s+(\d+)", status)}


@pytest.mark.parametrize("asker", ["confined key", "filter"])
def test_old_snapshots_keep_a_node_within_its_limit(rewritten, asker):
    """The kernel's peak includes some 200 MiB of mapped files, and it may evict those before the end."""
    node, snapshots = rewritten
    key, search = node.key, {"filter": {"exists": "path"}}
    if asker == "confined key":
        key, search = key_with(node, {"not": {"eq": {"privileged": True}}}), {}
    Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")
    searches, looks = [{"snapshot": it, "count": True} | search for it in snapshots], []
    with ThreadPoolExecutor(1) as client:
        asked = client.submit(lambda: [node.ask(key, f"POST {MAIL}/search", it) for it in searches])
        while not asked.done():
            looks.append(resident_kib(node))
            time.sleep(0.001)
    looks.append(resident_kib(node))
    answers, most = asked.result(), {field: max(it[field] for it in looks) for field in looks[0]}
    assert max(most["RssAnon"], most["VmHWM"] - most["RssFile"]) < LIMIT_MIB << 10
    assert {status for status, _ in answers} <= {200, 429}
    assert {json.loads(answer)["count"] for status, answer in answers[:-1] if status == 200} == {DOCUMENTS}


def test_the_files_of_old_snapshots_give_way_to_writes(tmp_path):
    """Every search must be answered, so this node has ample room for any one snapshot, but not for all."""
    with node_with_history(tmp_path, 112) as (node, snapshots):
        for snapshot in snapshots:
            search = {"snapshot": snapshot, "count": True}
            assert must(node, f"POST {MAIL}/search", search)["count"] == DOCUMENTS
            must(node, f"POST {CASES}/write", {"upsert": [{"id": str(snapshot)}]})
