"""Damage that appears in a running node's files, in parts that it reads only on demand."""

import os
import re
import shutil
import subprocess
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


BLOCK_BYTES, BLOCKS = 4096, 100_000


def shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()


@pytest.fixture
def own_disk(own_cluster):
    """The `data` of the third node, which is a file system in the file `image`."""
    if os.geteuid() != 0 or not shutil.which("debugfs"):
        pytest.skip("a bad sector needs root and e2fsprogs")
    data = Path(own_cluster.nodes[2]["data"])
    own_cluster.stop(2)
    shell(f"truncate -s {BLOCKS * BLOCK_BYTES} image && mkfs.ext4 -q -b {BLOCK_BYTES} -d {data} image")
    if subprocess.run(["mount", "-o", "loop", "image", data]).returncode:
        pytest.skip("a bad sector needs a loop device")
    yield data
    subprocess.run(f"umount --lazy {data}; rm image", shell=True)


def middle_of_postings(segment):
    """The directory has each section's name, offset and length. Numbers take seven bits a byte."""
    entry = re.findall(rb"\x08postings" + 2 * rb"([\x80-\xff]*[\0-\x7f])", segment.read_bytes())[-1]
    offset, length = (sum((byte & 0x7F) << 7 * place for place, byte in enumerate(it)) for it in entry)
    return offset + length // 2


def make_unreadable(data, file, offset):
    """Moves the block to the end of the device, and then shortens that."""
    # Another process's mount namespace may keep the old file system alive, so a copy is changed.
    shell(f"mount -o remount,ro {data} && umount {data} && cp image copy && mv copy image")
    shell(f"debugfs -w -R 'bmap {file.relative_to(data)} {offset // BLOCK_BYTES} {BLOCKS - 1}' image")
    device = shell(f"e2fsck -fy image >&2; mount -o loop image {data} && findmnt -no SOURCE {data}")
    shell(f"truncate -s -{BLOCK_BYTES} image && losetup --set-capacity {device}")
    with pytest.raises(OSError, match="Input/output error"):
        file.read_bytes()


@pytest.mark.parametrize("place", ["postings", "parts"])
def test_a_node_with_a_bad_sector_rejoins_at_its_first_start(own_cluster, own_disk, place):
    own_cluster.start(2)
    own_cluster.wait_until_ready()
    dice = np.random.default_rng(1)
    texts = [" ".join(f"w{word}" for word in dice.integers(5000, size=50)) for _ in range(3000)]
    documents = [{"id": f"d{n}", "text": text, "vector": dice.random(64)} for n, text in enumerate(texts)]
    cases = own_cluster.client(own_cluster.urls[2]).create_collection("cases", shards=1, dimensions=64)
    # So small a write causes no checkpoint, which would delete its part.
    cases.write(documents if place == "postings" else documents[:10])
    expected, pattern = cases.search(text="w1 w2 " + texts[0]).hits, "parts/*"
    if place == "postings":
        pattern = "shards/*/*.segment"
        eventually("a checkpoint", lambda: any(own_disk.glob(pattern)) and not any(own_disk.glob("parts/*")))
    eventually("a file", lambda: any(it.stat().st_size for it in own_disk.glob(pattern)))
    own_cluster.stop(2)
    file = max(own_disk.glob(pattern), key=lambda it: it.stat().st_size)
    make_unreadable(own_disk, file, middle_of_postings(file) if place == "postings" else 0)

    node = own_cluster.start(2)
    eventually("the node", lambda: node.poll() is not None or own_cluster.answers(2, "/readyz"))
    assert node.poll() is None and cases.search(text="w1 w2 " + texts[0]).hits == expected
