#!/usr/bin/env python3
"""Many loaders at once, whose batches mix all shards and many matters, on a cluster of processes.

    benchmarks/many_loaders.py [--route write|load] PROGRAM...

The documents are tiny, so that one machine has as many ids under way as a large cluster. `load` is the conditional
route that `tideline import` uses. Each run ends by counting the documents.
"""

import argparse
import json
import random
import tempfile
import time
import urllib.error
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.rig import Member, local_cluster, wait_until_ready

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def batch(options: argparse.Namespace, number: int) -> bytes:
    dice = random.Random(number)
    documents = [
        {
            "id": f"{dice.getrandbits(64):x}",
            "text": f"word{dice.randrange(1000)}",
            "attributes": {"matter": f"m{int(options.matters ** dice.random())}"},
        }
        for _ in range(options.batch)
    ]
    return json.dumps({"upsert" if options.route == "write" else "documents": documents}).encode()


def send(node: Member, route: str, body: bytes, refusals: Counter[str], method: str = "POST") -> dict[str, int]:
    request = urllib.request.Request(f"{node.url}/v1/collections/cases{route}", body, method=method)
    while True:
        try:
            return dict(json.load(OPENER.open(request)))
        except urllib.error.HTTPError as error:
            reason = json.load(error)["error"]
            assert error.code >= 429, reason
            refusals[reason["code"]] += 1
        except OSError:
            refusals["connection"] += 1
        time.sleep(random.uniform(0.5, 1.5))


def measure(options: argparse.Namespace, nodes: list[Member], batches: list[bytes]) -> str:
    def load(number: int) -> int:
        return send(nodes[number % len(nodes)], f"/{options.route}", batches[number], refusals)["snapshot"]

    refusals = Counter[str]()
    settings = {"attributes": {"matter": "keyword"}, "cluster_by": "matter", "shards": len(nodes)}
    send(nodes[0], "", json.dumps(settings).encode(), Counter(), "PUT")
    began, before = time.monotonic(), sum(node.cpu_seconds() for node in nodes)
    with ThreadPoolExecutor(options.loaders) as pool:
        numbers = list(pool.map(load, range(len(batches))))
    count = send(nodes[0], "/search", b'{"k": 1, "count": true}', Counter())["count"]
    assert count == len(batches) * options.batch
    seconds, cpu = time.monotonic() - began, sum(node.cpu_seconds() for node in nodes) - before
    entries = (max(numbers) - min(numbers)) / len(batches)
    each = cpu / count * 1e6
    return f"{seconds:.1f} s, {each:.1f} µs of CPU a document, {entries:.2f} entries a write, {dict(refusals)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--route", choices=["write", "load"], default="write")
    for name, default in dict(nodes=16, loaders=512, batches=768, batch=4000, matters=5000).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--first-port", type=int, default=23_100)
    options = parser.parse_args()
    batches = [batch(options, number) for number in range(options.batches)]
    hosts = [f"127.0.0.1:{options.first_port + 2 * number}" for number in range(options.nodes)]
    for program in options.programs:
        with tempfile.TemporaryDirectory() as work, local_cluster(program, Path(work), hosts) as nodes:
            for node in nodes:
                node.start("--threads", 2)
            wait_until_ready(nodes)
            print(program, measure(options, nodes, batches), flush=True)


if __name__ == "__main__":
    main()
