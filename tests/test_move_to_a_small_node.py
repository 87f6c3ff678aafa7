"""A move from a node with much memory to one with little."""

import random
import re
from pathlib import Path

import pytest

from support import eventually

LIMIT_MIB = 128
#: What the program's own pages count for. The limit doesn't cover them, and they grow with the code.
PROGRAM_MIB = 40


def resident_program_kib(process):
    program = re.escape(str((process / "exe").readlink()))
    sizes = re.findall(rf"{program}\n.*?^Rss:\s+(\d+)", (process / "smaps").read_text(), re.S | re.M)
    return sum(map(int, sizes))


@pytest.mark.parametrize("is_repetitive", [True, False])
def test_a_move_just_after_a_large_write_keeps_a_small_node_within_its_limit(own_cluster, is_repetitive):
    http, url = own_cluster.http, own_cluster.urls[0]

    def holder():
        return http.get(f"{url}/v1/cluster").json()["shards"][0]["replicas"][0]["node"]

    def peak_mib(index):
        process = Path(f"/proc/{own_cluster.nodes[index]['pid']}")
        peak_kib = int(re.search(r"VmHWM:\s+(\d+)", (process / "status").read_text())[1])
        return ((peak_kib - resident_program_kib(process)) >> 10) + PROGRAM_MIB

    http.put(f"{url}/v1/collections/cases", json={"shards": 1, "replicas": 1}).raise_for_status()
    source = holder()
    large = int(source[1:]) - 1
    small, url = [index for index in range(3) if index != large], own_cluster.urls[large]
    for index in small:
        own_cluster.stop(index)
        own_cluster.nodes[index]["command"][:0] = ["env", f"TIDELINE_MEMORY_LIMIT={LIMIT_MIB}MiB"]
        own_cluster.start(index)
        own_cluster.wait_until_ready()
    documents = [
        {"id": f"d{number}", "text": f"z{number}" + " lorem ipsum" * 450} for number in range(10_000)
    ]
    if not is_repetitive:
        # Its index is about as large as the write, and so doesn't fit in the small node either.
        dice, words = random.Random(1), [f"w{number:04}" for number in range(5000)]
        documents = [{"id": it["id"], "text": " ".join(dice.choices(words, k=900))} for it in documents]
    http.post(f"{url}/v1/collections/cases/write", json={"upsert": documents}).raise_for_status()
    http.put(f"{url}/v1/cluster/nodes/{source}/drain").raise_for_status()
    eventually("the move", lambda: holder() != source or max(map(peak_mib, small)) > LIMIT_MIB)
    assert max(map(peak_mib, small)) <= LIMIT_MIB
