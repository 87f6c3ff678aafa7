"""What a write of one document costs three nodes, at a fixed rate and with or without searches beside it.

    benchmarks/small_writes.py target/release/tideline --rate 1000 --searches 0 --cores 0-5

Writes arrive at random times, open loop, and go to the nodes in turn. The CPU time is that of all nodes, from the
first write until the last is in a checkpoint. Afterwards every write must have a number of its own, and a sample of
them must be there at that number and absent just before it.
"""

import argparse
import asyncio
import base64
import itertools
import json
import random
import statistics
import struct
import tempfile
import time
from pathlib import Path

from harness import rig

COLLECTION = "/v1/collections/writes"
VOCABULARY = 50_000


class Connections:
    """Connections to one node that are kept open. A request that finds none free opens another."""

    def __init__(self, host):
        self.address = host.split(":")
        self.free = []

    async def call(self, method, path, body=b""):
        reader, writer = self.free.pop() if self.free else await asyncio.open_connection(*self.address)
        writer.write(
            f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
        )
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        reply = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        self.free.append((reader, writer))
        return int(head.split()[1]), json.loads(reply)


def word(chance):
    """Drawn by Zipf's law."""
    return f"w{int(VOCABULARY ** chance.random())}"


def write_body(chance, number, words, dimensions):
    document = {
        "id": f"DOC-{number:08}",
        "text": " ".join(word(chance) for _ in range(words)),
        "attributes": {"matter": f"m{chance.randrange(20)}"},
    }
    if dimensions:
        vector = struct.pack(f"<{dimensions}f", *(chance.random() - 0.5 for _ in range(dimensions)))
        document["vector"] = base64.b64encode(vector).decode()
    return json.dumps({"upsert": [document], "idempotency_key": f"key-{number}"}).encode()


async def open_loop(nodes, route, bodies, rate, chance):
    """Returns each request's status, reply and latency in ms, counted from when it was due."""

    async def send(node, body, due):
        status, reply = await node.call("POST", f"{COLLECTION}/{route}", body)
        return status, reply, (time.monotonic() - due) * 1e3

    due = time.monotonic()
    requests = []
    for node, body in zip(itertools.cycle(nodes), bodies):
        due += chance.expovariate(rate)
        await asyncio.sleep(due - time.monotonic())
        requests.append(asyncio.create_task(send(node, body, due)))
    return await asyncio.gather(*requests)


async def check(node, writes, chance):
    numbers = [reply["snapshot"] for status, reply, _ in writes if status == 200]
    assert len(set(numbers)) == len(writes), f"{len(writes)} writes got {len(set(numbers))} numbers"
    for place in chance.sample(range(len(writes)), min(200, len(writes))):
        for snapshot, expected in [(numbers[place], 200), (numbers[place] - 1, 404)]:
            status, _ = await node.call("GET", f"{COLLECTION}/documents/DOC-{place:08}?snapshot={snapshot}")
            assert status == expected, f"write {place} at snapshot {snapshot}: {status}"
    _, answer = await node.call("POST", f"{COLLECTION}/search", b'{"k": 1, "count": true}')
    assert answer["count"] == len(writes)


def latencies(name, requests):
    if not requests:
        return ""
    cuts = statistics.quantiles([ms for _, _, ms in requests], n=100)
    failed = sum(status != 200 for status, _, _ in requests)
    return f"; {name}: median {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms, {failed} failed"


async def measure(members, hosts, options):
    chance = random.Random(options.seed)
    nodes = [Connections(host) for host in hosts]
    schema = {"attributes": {"matter": "keyword"}, "cluster_by": "matter"}
    if options.dimensions:
        schema["dimensions"] = options.dimensions
    status, reply = await nodes[0].call("PUT", COLLECTION, json.dumps(schema).encode())
    assert status == 200, reply
    count = options.rate * options.seconds
    writes = [write_body(chance, number, options.words, options.dimensions) for number in range(count)]
    texts = (f"{word(chance)} {word(chance)}" for _ in range(options.searches * options.seconds))
    searches = [json.dumps({"text": text}).encode() for text in texts]

    before = sum(member.cpu_seconds() for member in members)
    writes, searches = await asyncio.gather(
        open_loop(nodes, "write", writes, options.rate, chance),
        open_loop(nodes, "search", searches, options.searches, chance),
    )
    await asyncio.sleep(options.settle)
    cpu_ms = (sum(member.cpu_seconds() for member in members) - before) * 1e3 / count
    await check(nodes[1], writes, chance)
    print(
        f"{options.rate}/s, {options.words} words, {options.searches} searches/s: {cpu_ms:.3f} ms of CPU a write",
        end="",
    )
    print(latencies("writes", writes) + latencies("searches", searches))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--rate", type=int, default=1000, help="writes a second")
    parser.add_argument("--searches", type=int, default=0, help="keyword searches a second, whose CPU counts too")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--settle", type=int, default=rig.CHECKPOINT_SECONDS, help="seconds to wait for checkpoints")
    parser.add_argument("--words", type=int, default=200)
    parser.add_argument("--dimensions", type=int, default=768)
    parser.add_argument("--cores", default="0-5", help="those that the nodes share")
    parser.add_argument("--port", type=int, default=7810, help="the first of 30 that the nodes may use")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    hosts = [f"127.0.0.1:{options.port + 10 * number}" for number in range(3)]
    with tempfile.TemporaryDirectory() as folder, rig.local_cluster(options.program, Path(folder), hosts) as members:
        for member in members:
            member.start(within=["taskset", "-c", options.cores])
        rig.wait_until_ready(members)
        asyncio.run(measure(members, hosts, options))


if __name__ == "__main__":
    main()
