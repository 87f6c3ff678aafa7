#!/usr/bin/env python3
"""Splits a collection under load at half its highest rate, and compares the time with that of loading it.

benchmarks/split.py --work DIR --documents 1000000 --shards 4 --into 16

With three replicas, a million documents need about 40 GB in DIR.
"""

import argparse
import collections
import contextlib
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.records import read_rows
from harness.rig import CHECKPOINT_SECONDS, ROOT, Member, local_cluster, output, pinned, wait_until_ready

FIRST_PORT = 17700
# The load goes on for so long before the split, and for at least as long after it.
CALM_SECONDS = 10
# The same load first runs for so long without a split.
CONTROL_SECONDS = 30
PHASES = ["admission", "snapshot", "catch_up", "queue", "work"]


class Run:
    def __init__(self, options: argparse.Namespace, nodes: list[Member]) -> None:
        self.options, self.nodes = options, nodes
        self.records: list[Path] = []
        self.urls = ",".join(node.url for node in nodes)
        cores = sorted(os.sched_getaffinity(0))
        for node in nodes:
            node.start("--memory-limit", options.memory, within=pinned([cores.pop() for _ in range(options.cores)]))
        corpus = ["--documents", options.documents, "--dimensions", options.dimensions, "--shape", options.shape]
        self.unpinned_bench = [f"{options.program}-lab", "bench", *map(str, corpus)]
        self.bench = pinned(cores, *self.unpinned_bench)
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
        flags = ["--skip-load", "--class-ms", 0, "--writes", self.options.writes, "--users", 600, *arguments]
        return [*self.bench, "--url", self.urls, *map(str, flags)]

    def highest_rate(self) -> float:
        report = output(self.traffic("--checks", 0, "--seconds", 5))
        print(*re.findall(r"^offered.*", report, re.M), sep="\n")
        return max(map(float, re.findall(r"^offered +([\d.]+).* pass", report, re.M)))

    @contextlib.contextmanager
    def under_load(self, rate: float, seconds: int, record: Path) -> Iterator[None]:
        self.records.append(record)
        flags = ["--rate", rate, "--seconds", seconds, "--checks", self.options.checks]
        command = self.traffic(*flags, "--stream", len(self.records), "--record", record)
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
            yield
            lines = re.findall(r"^(?:offered|\d+ writes|the nodes kept).*", load.communicate()[0], re.M)
        print(f"{record.name}:", *lines, sep="\n  ")

    def split(self, rate: float, record: Path) -> None:
        options = self.options
        with self.under_load(rate, options.seconds, record), ThreadPoolExecutor() as pool:
            watching = pool.submit(self.watch, record.with_name("probe"))
            time.sleep(CALM_SECONDS)
            began = time.time()
            command = [options.program, "collection", "split", "bench", str(options.into), "--url", self.urls]
            output(command, stderr=subprocess.STDOUT)
            ended = time.time()
            print(f"split in {ended - began:.1f} s, under {rate:.0f} searches and {options.writes} writes a second")
        rows = read_rows(record / "searches.csv")
        for name, first, last in [("before", 0.0, began), ("during", began, ended), ("after", ended, time.time())]:
            within = [row for row in rows if first <= int(row["due_unix_ms"]) / 1e3 < last]
            print(f"{name}:", summary(within) if within else "the load had ended: give it more --seconds")
        watching.result()

    def watch(self, path: Path) -> None:
        """Prints the slowest lone write beside the slowest sync of a file that no node knows. If both are slow, the
        disk is at fault."""

        def write() -> None:
            with contextlib.suppress(OSError):
                self.nodes[0].ask("/v1/collections/bench/write", {"delete": [f"absent-{time.time()}"]})

        def sync() -> None:
            file.write(bytes(4096))
            os.fdatasync(file)

        with open(path, "wb", buffering=0) as file, ThreadPoolExecutor() as pool:
            start = time.monotonic()
            while (began := time.monotonic()) < start + self.options.seconds:
                before = self.cpu_seconds()
                write_ms, sync_ms = pool.map(slowest_ms, [write, sync])
                cores = (self.cpu_seconds() - before) / (time.monotonic() - began)
                print(f"from {began - start:3.0f} s: {cores:.1f} cores, write {write_ms:.0f} ms, sync {sync_ms:.0f} ms")

    def check_writes(self) -> None:
        print(output([*self.bench, "--url", self.urls, "--skip-load", "--check-writes", *self.records]), end="")


def slowest_ms(probe: Callable[[], object]) -> float:
    end, slowest = time.monotonic() + CALM_SECONDS, 0.0
    while (began := time.monotonic()) < end:
        probe()
        slowest = max(slowest, time.monotonic() - began)
        time.sleep(0.2)
    return slowest * 1e3


def summary(rows: list[dict[str, str]]) -> str:
    times = sorted(float(row["ms"]) for row in rows)
    failures = dict(collections.Counter(row["failure"] for row in rows if row["failure"]))
    p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
    phases = ", ".join(f"{name} {sum(float(row[name]) for row in rows) / len(rows):.0f}" for name in PHASES)
    return f"{len(times)} searches, p50 {p50:.0f} ms, p99 {p99:.0f} ms, failures {failures}; mean ms: {phases}"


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
        with local_cluster(options.program, Path(scratch) / "cluster", hosts) as nodes:
            run = Run(options, nodes)
            run.load()
            rate = (options.highest or run.highest_rate()) / 2
            with run.under_load(rate, CONTROL_SECONDS, Path(scratch) / "control"):
                pass
            run.split(rate, Path(scratch) / "split")
            run.check_writes()
        print(output([*run.unpinned_bench, "--check", *run.records]), end="")


if __name__ == "__main__":
    main()
