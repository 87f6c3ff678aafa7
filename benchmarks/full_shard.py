#!/usr/bin/env python3
"""Finds the highest rate that one full shard of a large cluster serves, with this checkout and with an older release.

    benchmarks/full_shard.py --baseline PROGRAM --work FOLDER

Each program gets half of the cores and a node with five million documents of the shape `embedding`. Then they take
turns at `tideline bench`, whose client runs on the other's cores. It needs 55 GB of disk and 70 GB of memory.

The traffic is the default mix as one shard of 400 sees it: k is the shard's quota, and a fusion by rank is its two
sides. So eleven requests stand for ten searches. No cutoff comes from other shards, which would help.
"""

import argparse
import contextlib
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.rig import ROOT, Rig, pinned

CLIENT = ROOT / "target/release/tideline"
# The quotas for k = 10, 100, 1,000 and 10,000. Each side of a fusion asks for 1,000 at least.
TRAFFIC = ["--kinds", "text=60,vector=40,sum=10", "--k", "3=720,5=135,12=223,49=22", "--class-ms", 0]
SEARCHES_A_REQUEST = 10 / 11
CLOSED_LOOP_CLIENTS = 512


def bench(node, *options):
    corpus = ["--documents", node.rig.documents, "--shape", "embedding", "--shards", 1]
    command = pinned(node.rig.spare_cores, CLIENT, "bench", "--url", node.url, *corpus, *options)
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def load(node):
    start = time.monotonic()
    bench(node, "--load-only", "0/1")
    seconds = node.wait_for_merges() - start
    node.settle()
    documents = node.documents()
    cpu_us, memory = node.cpu_seconds() * 1e6 / documents, node.memory_bytes() / documents
    return f"{documents} documents in {seconds:.0f} s; for each, {cpu_us:.0f} us of CPU and {memory:.0f} bytes"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--baseline", type=Path, required=True)
    parser.add_argument("--work", type=Path, required=True, help="also gets each run's full report")
    parser.add_argument("--documents", type=int, default=5_000_000)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    halves = cores[: len(cores) // 2], cores[len(cores) // 2 :]
    with contextlib.ExitStack() as stack:
        nodes = {}
        for name, program, (own, other) in (("old", arguments.baseline, halves), ("new", CLIENT, halves[::-1])):
            rig = Rig(arguments.work, program, None, arguments.documents, other)
            nodes[name] = stack.enter_context(rig.serve(arguments.work / name, own))
        with ThreadPoolExecutor() as pool:
            for name, outcome in zip(nodes, pool.map(load, nodes.values()), strict=True):
                print(name, outcome, flush=True)
        for run in range(arguments.runs):
            for name, node in nodes.items():
                options = ["--skip-load", *TRAFFIC, "--seconds", arguments.seconds, "--cores", len(halves[0])]
                closed = bench(node, *options, "--clients", CLOSED_LOOP_CLIENTS, "--checks", 0)
                # Checking regenerates the whole corpus, so it is done once.
                report = bench(node, *options, "--checks", 32 if (run, name) == (0, "new") else 0)
                (arguments.work / f"{name}-{run}.txt").write_text(closed + report)
                rate = re.search(r"([\d.]+) searches/s per core", report)
                print(
                    name, f"{float(rate[1]) * SEARCHES_A_REQUEST:.1f} a second per core" if rate else report, flush=True
                )


if __name__ == "__main__":
    main()
