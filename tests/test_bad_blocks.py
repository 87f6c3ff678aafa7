"""Damage that appears in a running node's files, in parts that it reads only on demand."""

import time
from pathlib import Path

import numpy as np
import pytest

from support import corpus, eventually

DIMENSIONS = 512
MARK = b"only the wanted record has this"


def spoil(path, wanted):
    with open(path, "r+b") as file:
        if (offset := file.read().find(wanted)) >= 0:
            file.seek(offset)
            file.write(bytes(len(wanted)))


def cut(path, pause_s):
    """This is like sectors that can't be read: reading them fails, and touching their map raises SIGBUS."""
    with open(path, "r+b") as file:
        file.truncate(0)
    # A node believes for up to a second that a page is still cached.
    time.sleep(pause_s)


@pytest.mark.parametrize("section", ["vectors", "records", "postings", "unreadable", "in use"])
def test_a_bad_block_is_named_and_repaired_and_no_search_fails(own_cluster, section):
    records, _ = corpus(2500)
    records[7]["custodian"] = MARK.decode()
    vectors = np.random.default_rng(1).normal(size=(len(records), DIMENSIONS)).astype(np.float32)
    attributes = {"custodian": "keyword", "date": "integer", "privileged": "boolean"}
    settings = {
        "dimensions": DIMENSIONS,
        "metric": "dot",
        "shards": 1,
        "replicas": 3,
        "attributes": attributes,
    }
    own_cluster.client().create_collection("cases", **settings).upload(records, vectors)
    search, damage = {
        "vectors": ({"vector": vectors[7]}, lambda path: spoil(path, vectors[7].tobytes()[100:108])),
        "records": ({"vector": vectors[7], "include": ["attributes"]}, lambda path: spoil(path, MARK)),
        "postings": ({"filter": {"match": '"price fixing"'}}, lambda path: spoil(path, path.read_bytes())),
        "unreadable": ({"vector": vectors[7]}, lambda path: cut(path, 1.1)),
        "in use": ({"vector": vectors[7]}, lambda path: (answers(), cut(path, 0))),
    }[section]

    def is_saved(node):
        """A write's part is deleted once the checkpoints have it."""
        return any(Path(node["data"]).rglob("*.segment")) and not any(Path(node["data"]).glob("parts/*"))

    def answers():
        return [
            own_cluster.client([url]).collection("cases").search(**search).hits for url in own_cluster.urls
        ]

    expected = answers()
    eventually("the checkpoints", lambda: all(map(is_saved, own_cluster.nodes)))
    # A search of one small shard runs on the node that it was sent to.
    node = own_cluster.nodes[0]
    damaged = {}
    for path in Path(node["data"]).rglob("*.segment"):
        intact = path.read_bytes()
        damage(path)
        if path.read_bytes() != intact:
            damaged[path] = path.read_bytes()
    assert damaged and answers() == expected

    unreadable = {"unreadable": 'section "vectors": bytes', "in use": 'section "vectors": '}
    named = unreadable.get(section, f'section "{section}": checksum mismatch in bytes')
    eventually("the log to name the block", lambda: named in Path(node["log"]).read_text())
    eventually(
        "the repair", lambda: not any(it.exists() and it.read_bytes() == damaged[it] for it in damaged)
    )
    own_cluster.wait_until_ready()
    own_cluster.stop(1)
    assert own_cluster.client([node["url"]]).collection("cases").search(**search).hits == expected[0]
