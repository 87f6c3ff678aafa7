#!/usr/bin/env python3
"""Splits a collection under load at half its highest rate, and compares the time with that of loading it.

benchmarks/split.py --work DIR --documents 1000000 --shards 4 --into 16

With three replicas, a million documents need about 40 GB in DIR.
"""

import argparse
import collections
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

from harness.records import read_rows
from harness.rig import CHECKPOINT_SECONDS, ROOT, Member, local_cluster, output, pinned, wait_until_ready

FIRST_PORT = 17700
# The load goes on for so long before the split, and for at least as long after it.
CALM_SECONDS = 10


class Run:
    def __init__(self, options: argparse.Namespace, nodes: list[Member]) -> None:
        self.options, self.nodes = options, nodes
        self.urls = ",".join(node.url for node in nodes)
        cores = sorted(os.sched_getaffinity(0))
        for node in nodes:
            node.start("--memory-limit", options.memory, within=pinned([cores.pop() for _ in range(options.cores)]))
        corpus = ["--documents", options.documents, "--dimensions", options.dimensions, "--shape", options.shape]
        self.bench = pinned(cores, f"{options.program}-lab", "bench", *corpus)
        wait_until_ready(nodes)

    def cpu_seconds(self) -> float:
        return sum(node.cpu_seconds() for node in self.nodes)

    def load(self) -> None:
        began = time.monotonic()
        output([*self.bench, "--url", self.urls, "--shards", str(self.options.shards), "--load-only", "0/1"])
        seconds = time.monotonic() - began
        time.sleep(CHECKPOINT_SECONDS)
        for node in self.nodes:
            node.wait_for_merges()
        print(f"loaded in {seconds:.1f} s, with {self.cpu_seconds():.0f} s of the nodes' CPU, merges included")

    def traffic(self, *arguments: object) -> list[str]:
        return [*self.bench, "--url", self.urls, "--skip-load", "--class-ms", "0", *map(str, arguments)]

    def highest_rate(self) -> float:
        report = output(self.traffic("--checks", 0, "--writes", 0, "--seconds", 5))
        return max(map(float, re.findall(r"^offered +([\d.]+).* pass", report, re.M)))

    def split(self, record: Path) -> None:
        options = self.options
        rate = (options.highest or self.highest_rate()) / 2
        flags = ["--rate", rate, "--seconds", options.seconds, "--writes", options.writes, "--users", 600]
        command = self.traffic(*flags, "--checks", options.checks, "--stream", 1, "--record", record)
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
            time.sleep(CALM_SECONDS)
            began = time.time()
            output([options.program, "collection", "split", "bench", str(options.into), "--url", self.urls])
            ended = time.time()
            print(*re.findall(r"^(?:offered|writes).*", load.communicate()[0], re.M), sep="\n")
        print(f"split in {ended - began:.1f} s, under {rate:.0f} searches and {options.writes} writes a second")
        assert time.time() > ended + CALM_SECONDS, "the load ended too early: give it more --seconds"
        rows = read_rows(record / "searches.csv")
        for name, first, last in [("before", 0.0, began), ("during", began, ended), ("after", ended, time.time())]:
            within = [row for row in rows if first <= int(row["due_unix_ms"]) / 1e3 < last]
            times = sorted(float(row["ms"]) for row in within)
            failures = dict(collections.Counter(row["failure"] for row in within if row["failure"]))
            p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
            print(f"{name}: {len(times)} searches, p50 {p50:.0f} ms, p99 {p99:.0f} ms, failures {failures}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--work", type=Path)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--cores", type=int, default=4, help="for each node")
    parser.add_argument("--memory", default="16GiB", help="for each node")
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--dimensions", type=int, default=768)
    parser.add_argument("--shape", default="embedding")
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--into", type=int, default=16)
    parser.add_argument("--highest", type=float, help="the highest rate, if an earlier run has found it")
    parser.add_argument("--writes", type=int, default=200, help="a second")
    parser.add_argument("--seconds", type=int, default=150, help="of load")
    parser.add_argument("--checks", type=int, default=300, help="answers to compare with the reference")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    hosts = [f"127.0.0.1:{FIRST_PORT + 2 * number}" for number in range(options.nodes)]
    with tempfile.TemporaryDirectory(dir=options.work) as scratch:
        record = Path(scratch) / "record"
        with local_cluster(options.program, Path(scratch) / "cluster", hosts) as nodes:
            run = Run(options, nodes)
            run.load()
            run.split(record)
        print(output([*run.bench, "--check", str(record)]), end="")


if __name__ == "__main__":
    main()
