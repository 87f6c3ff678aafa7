"""A move from a node with much memory to one with little."""

import random

import pytest

from support import eventually, memory_mib

LIMIT_MIB = 128


@pytest.mark.parametrize("is_repetitive", [True, False])
def test_a_move_just_after_a_large_write_keeps_a_small_node_within_its_limit(own_cluster, is_repetitive):
    http, url = own_cluster.http, own_cluster.urls[0]

    def holder():
        return http.get(f"{url}/v1/cluster").json()["shards"][0]["replicas"][0]["node"]

    def peak_mib(index):
        return memory_mib(own_cluster.nodes[index]["pid"], "VmHWM")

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
