#!/usr/bin/env python3
"""Measures what searches and writes cost on your machines, for benchmarks/capacity.py. It takes a few minutes.

    benchmarks/calibrate.py > costs.json                          many nodes here, on 16 cores or more
    benchmarks/calibrate.py --url A,B,C,D --cores 2 > costs.json  four or more empty machines, whose voters are apart

The second also measures your network. Make --documents as near to your real shards as patience and memory allow.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import re
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from capacity import DEPTHS, KINDS, SCOPES
from rig import CHECKPOINT_SECONDS, ROOT, local_cluster, output, pinned, wait_until_ready

CORES_A_NODE, VOTERS, FIRST_PORT = 2, 3, 29_000
# So many clients that each waits this long fill the sweeps and the packets, and are not refused.
WAIT_MS, FEW_CLIENTS, MAX_CLIENTS = 500, 48, 1000
# Some writes always run, since they leave the small segments that real shards have.
FEW_WRITES_A_CORE, MANY_WRITES_A_CORE = 2, 22


@contextlib.contextmanager
def nodes_here(program, places, voter_cores):
    """Yields the URLs of a node for each list of cores in `places`."""
    hosts = [f"127.0.1.{number + 1}:{FIRST_PORT + 2 * number}" for number in range(VOTERS + len(places))]
    with tempfile.TemporaryDirectory() as work, local_cluster(program, Path(work), hosts, VOTERS, VOTERS) as nodes:
        for node, cores in zip(nodes, [voter_cores] * VOTERS + places, strict=True):
            node.start(within=pinned(cores))
        wait_until_ready(nodes)
        yield [node.url for node in nodes[VOTERS:]]


@dataclass
class Cluster:
    program: Path
    urls: list[str]
    # Of all nodes together.
    cores: int
    load_cores: list[int]
    documents: dict[str, int] = field(default_factory=dict)
    streams: itertools.count = field(default_factory=itertools.count)

    def bench(self, collection, *options):
        target = ["--url", ",".join(self.urls), "--collection", collection, "--documents", self.documents[collection]]
        return output(pinned(self.load_cores, self.program, "bench", *target, "--stream", next(self.streams), *options))

    def load(self, collection, documents, shards, replicas=3):
        self.documents[collection] = documents
        self.bench(collection, "--shards", shards, "--replicas", replicas, "--load-only", "0/1")

    def closed_loop(self, collection, clients, seconds, writes, *mix):
        """Returns searches a second, and CPU ms for one."""
        options = ["--skip-load", "--clients", clients, "--seconds", seconds, "--writes", writes * self.cores]
        return tuple(map(float, re.findall(r"[\d.]+", self.bench(collection, *options, *mix))))

    def cpu_ms(self, collection, kinds, scope, k):
        mix = ["--kinds", kinds, "--k", k, "--in-one-matter", SCOPES[scope]]
        _, rough_ms = self.closed_loop(collection, FEW_CLIENTS, 0.1, 0, *mix)
        clients = min(MAX_CLIENTS, math.ceil(WAIT_MS * self.cores / max(rough_ms, 0.1)))
        return self.closed_loop(collection, clients, 1, FEW_WRITES_A_CORE, *mix)[1]

    def highest_rate(self, collection):
        """Of the default mix. It fails if a sampled answer is wrong."""
        options = ["--skip-load", "--seconds", 5, "--class-ms", 0, "--cores", self.cores, "--checks", 1]
        report = self.bench(collection, *options, "--writes", FEW_WRITES_A_CORE * self.cores)
        return float(report.splitlines()[-1].split()[0])

    def write_ms(self):
        """CPU of all nodes, beside one client whose searches make the replicas keep up."""
        few, many = (
            math.prod(self.closed_loop("large", 1, 3, writes, "--kinds", "text", "--k", 10))
            for writes in (FEW_WRITES_A_CORE, MANY_WRITES_A_CORE)
        )
        return round((many - few) / (MANY_WRITES_A_CORE - FEW_WRITES_A_CORE) / self.cores, 2)


def calibrate(cluster, documents):
    machines, sizes = len(cluster.urls), {"small": documents // 8, "large": documents}
    for size, each in reversed(sizes.items()):
        cluster.load(size, each * machines, machines)
    # Every node has all of "single" and so answers alone. That parts a search's own cost from its shards'.
    cluster.load("single", sizes["small"], 1, replicas=machines)
    cluster.load("split", sizes["small"] * machines, 4 * machines)
    time.sleep(CHECKPOINT_SECONDS)
    single, small, split = (cluster.cpu_ms(it, "text,vector", "one matter", 10) for it in ("single", "small", "split"))
    return {
        "machines": machines,
        "cores": cluster.cores // machines,
        "documents_each": list(sizes.values()),
        "search_ms": round(max(0, machines * single - small) / (machines - 1), 3),
        "extra_shard_ms": round(max(0, split - small) / (3 * machines), 4),
        "class_ms": {
            f"{kind}, {scope}": [[cluster.cpu_ms(size, kind, scope, k) for size in sizes] for k in DEPTHS]
            for kind, scope in itertools.product(KINDS, SCOPES)
        },
        "highest_rates": [cluster.highest_rate(size) for size in sizes],
        "writes": FEW_WRITES_A_CORE * cluster.cores,
        "write_ms": cluster.write_ms(),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--documents", type=int, default=100_000, help="in a shard")
    parser.add_argument("--url", help="four or more nodes with replicas")
    parser.add_argument("--cores", type=int, help="of each of those")
    given, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    if bool(given.url) != bool(given.cores):
        parser.error("--url and --cores go together")
    with contextlib.ExitStack() as stack:
        if given.url:
            urls, each, spare = given.url.split(","), given.cores, cores
        else:
            # The nodes fill the machine, because a core is slower when its neighbours are busy too.
            each, nodes = CORES_A_NODE, len(cores) * 3 // 4 // CORES_A_NODE
            places, spare = [cores[node * each :][:each] for node in range(nodes)], cores[nodes * each :]
            voter_cores, spare = spare[: len(spare) // 4], spare[len(spare) // 4 :]
            urls = stack.enter_context(nodes_here(given.program, places, voter_cores))
        print(json.dumps(calibrate(Cluster(given.program, urls, each * len(urls), spare), given.documents)))


if __name__ == "__main__":
    main()
