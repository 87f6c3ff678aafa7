#!/usr/bin/env python3
"""The CPU that one search costs its coordinator, with a shard on each of many nodes on this machine.

    cargo build --release && benchmarks/coordinator.py --shards 400

Needs Linux, and 40 MB of memory and 15 MB of disk for each shard. The coordinator holds no shard, doesn't vote, and has
two cores to itself. Its whole process is counted, with HTTP, TLS to its peers and the receipt.
"""

import argparse
import itertools
import os
import re
import tempfile
import time
from pathlib import Path

from harness.rig import CHECKPOINT_SECONDS, ROOT, local_cluster, output, pinned, wait_until_ready

VOTERS = 5
DOCUMENTS_A_SHARD = 1000
DEPTHS = (10, 10_000)
RUNS = 3


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--shards", type=int, default=400)
    parser.add_argument("--searches", type=int, nargs=2, default=[120, 40], help="a second, at each k")
    parser.add_argument("--first-port", type=int, default=21_000)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--work", type=Path, help="by default the folder for temporary files")
    return parser.parse_args()


def measure(nodes, arguments):
    coordinator, cores = nodes[VOTERS], sorted(os.sched_getaffinity(0))
    for node in nodes:
        node.start("--threads", 2, within=pinned(cores[:2] if node is coordinator else cores[2:]))
    wait_until_ready(nodes)

    def bench(*options):
        corpus = ["--shards", arguments.shards, "--documents", arguments.shards * DOCUMENTS_A_SHARD]
        return output(pinned(cores[2:], arguments.program, "bench", *corpus, *options))

    bench("--url", nodes[-1].url, "--load-only", "0/1")
    time.sleep(CHECKPOINT_SECONDS + 5)
    load = ["--url", coordinator.url, "--skip-load", "--class-ms", 0, "--in-one-matter", 0]
    records = []
    for (k, rate), kind in itertools.product(zip(DEPTHS, arguments.searches, strict=True), ("text", "vector")):
        costs = []
        for _ in range(RUNS):
            records.append(coordinator.home / f"record-{len(records)}")
            step = ["--kinds", f"{kind}=1", "--k", f"{k}=1", "--stream", len(records), "--record", records[-1]]
            before = coordinator.cpu_seconds()
            report = bench(*load, *step, "--rate", rate, "--writes", 0, "--checks", 2)
            costs.append(
                1e3 * (coordinator.cpu_seconds() - before) / int(re.search(r"missed +\d+ of (\d+)", report)[1])
            )
        print(f"{kind}, k = {k}, ms:", *(f"{cost:.1f}" for cost in costs), flush=True)
    print(bench("--check", *records), end="")


def main():
    arguments = parse_arguments()
    hosts = [f"127.0.0.1:{arguments.first_port + 2 * number}" for number in range(VOTERS + 1 + arguments.shards)]
    with (
        tempfile.TemporaryDirectory(dir=arguments.work) as folder,
        local_cluster(arguments.program, Path(folder), hosts, VOTERS + 1) as nodes,
    ):
        measure(nodes, arguments)


if __name__ == "__main__":
    main()
