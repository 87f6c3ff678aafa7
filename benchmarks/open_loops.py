#!/usr/bin/env python3
"""Compares programs by the highest rate that three nodes on four shared cores hold, in an open loop through HTTP.

    benchmarks/open_loops.py old/tideline target/release/tideline --work FOLDER --loads deep deep-one-user

A rate holds if no search fails and 99% are answered within a second of when they were due. Each program gets a cluster
of its own, which is kept in --work for later runs, and the programs take turns step by step. A sample of the answers
at each program's highest rate is checked against the reference. With --rates, those are offered and nothing is sought.
"""

import argparse
import contextlib
import csv
import os
import random
import re
import socket
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from harness.rig import CHECKPOINT_SECONDS, ROOT, Member, local_cluster, output, pinned, wait_until_ready

USERS = "--users 500 --uneven-users"
DEPTHS = "--k 10=70,100=15,1000=5,10000=10"
DEEP = f"{USERS} {DEPTHS}"
VECTORS = "--kinds text=25,vector=40,sum=10,rrf=25 --in-one-matter 20"
LOADS = {
    "mix": USERS,
    "small": f"{USERS} --k 10=85,100=15",
    "deep-even": DEEP,
    "deep": f"{DEEP} --burst 20",
    "deep-one-user": f"{DEEP} --burst 20 --burst-of-one-user",
    "deep-large": f"{DEEP} --burst 60",
    "deep-large-one-user": f"{DEEP} --burst 60 --burst-of-one-user",
    "deep-no-users": f"{DEPTHS} --burst 20",
    "deep-vectors": f"{DEEP} --burst 20 {VECTORS}",
    "deep-vectors-one-user": f"{DEEP} --burst 60 --burst-of-one-user {VECTORS}",
    "deep-vectors-no-users": f"{DEPTHS} --burst 60 {VECTORS}",
}
GOAL_MS = 1000
DEEP_K = 10_000
FIRST_STRIDE = 1.25


@dataclass
class Step:
    rate: float
    record: Path
    searches: list[dict[str, str]]
    cpu_seconds: float

    @property
    def holds(self) -> bool:
        return not any(row["failure"] for row in self.searches) and percentile(self.searches, 99) < GOAL_MS

    def __str__(self) -> str:
        deep = [row for row in self.searches if int(row["k"]) == DEEP_K]
        others = [row for row in self.searches if int(row["k"]) != DEEP_K]
        times = [("all", self.searches), ("deep", deep), ("others", others)]
        late = [row for row in self.searches if row["failure"] or float(row["ms"]) >= GOAL_MS]
        missed = Counter(row["failure"] or f"{row['kind']} {row['k']}" for row in late)
        return ", ".join(
            [
                f"{self.rate:.0f}/s {'holds' if self.holds else 'FAILS'}",
                f"CPU {self.cpu_seconds * 1000 / len(self.searches):.2f} ms",
                *(f"{name} {percentile(rows, 50):.0f}/{percentile(rows, 99):.0f} ms" for name, rows in times if rows),
                *(f"{count} × {why}" for why, count in missed.most_common(4)),
            ]
        )


def percentile(searches: list[dict[str, str]], percent: int) -> float:
    return sorted(float(row["ms"]) for row in searches)[(len(searches) - 1) * percent // 100]


@dataclass
class Cluster:
    options: argparse.Namespace
    name: str
    nodes: list[Member]
    steps: list[Step] = field(default_factory=list)

    def bench(self, flags: str) -> list[str]:
        options, urls = self.options, ",".join(node.url for node in self.nodes)
        corpus = f"--documents {options.documents} --shape {options.shape} {options.corpus}"
        command: list[str] = pinned(options.load_cores, options.lab, "bench", "--url", urls, *corpus.split())
        return command + flags.split()

    def load(self) -> None:
        output(self.bench(f"--shards {self.options.shards} --replicas {self.options.replicas} --load-only 0/1"))

    def saturated_rate(self, traffic: str) -> float:
        report = output(self.bench(f"--skip-load {traffic} --clients 100 --seconds 2 --writes 0"))
        return float(re.findall(r"([\d.]+) searches", report)[-1])

    def step(self, traffic: str, rate: float, stream: int, records: Path) -> Step:
        record = Path(tempfile.mkdtemp(dir=records))
        flags = f"--rate {rate} --seconds {self.options.seconds} --stream {stream} --checks 4 --record {record}"
        before = sum(node.cpu_seconds() for node in self.nodes)
        run = subprocess.run(self.bench(f"--skip-load --class-ms 0 {traffic} {flags}"), capture_output=True, text=True)
        assert (record / "searches.csv").exists(), run.stderr
        cpu_seconds = sum(node.cpu_seconds() for node in self.nodes) - before
        with (record / "searches.csv").open() as file:
            self.steps.append(Step(rate, record, list(csv.DictReader(file)), cpu_seconds))
        return self.steps[-1]

    def best(self) -> Step | None:
        return max((step for step in self.steps if step.holds), key=lambda step: step.rate, default=None)

    def next_rate(self) -> float:
        """Goes up after a step that held and down after one that failed, by a stride that halves at each turn."""
        turns = sum(a.holds != b.holds for a, b in zip(self.steps, self.steps[1:], strict=False))
        return float(self.steps[-1].rate * FIRST_STRIDE ** ((1 if self.steps[-1].holds else -1) / 2**turns))


def free_hosts() -> list[str]:
    """A node also listens on the port after its own. These ports are below those that the kernel hands out."""
    while True:
        first = random.randrange(10_000, 32_000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first, first + 6):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return [f"127.0.0.1:{port}" for port in range(first, first + 6, 2)]


@contextlib.contextmanager
def running(options: argparse.Namespace, program: Path, folder: Path) -> Iterator[list[Member]]:
    hosts = folder.with_name(f"{folder.name}.hosts")
    if not folder.exists():
        hosts.write_text(" ".join(free_hosts()))
    with local_cluster(program, folder, hosts.read_text().split()) as nodes:
        for node in nodes:
            node.start(within=pinned(options.cores), keeps_log=True)
        wait_until_ready(nodes)
        yield nodes


def compare(options: argparse.Namespace, clusters: list[Cluster], load: str, records: Path) -> list[Path]:
    """Returns the records whose answers are to be checked."""
    traffic = f"{LOADS[load]} {options.traffic}"
    for cluster in clusters:
        cluster.steps.clear()
    first_rates = [0.8 * cluster.saturated_rate(traffic) for cluster in clusters]
    for given in options.rates or [None] * options.steps:
        stream = random.randrange(60_000)
        for cluster, first in zip(clusters, first_rates, strict=True):
            rate = given or (cluster.next_rate() if cluster.steps else first)
            print(f"{load}, {cluster.name}: {cluster.step(traffic, rate, stream, records)}", flush=True)
    best = {cluster.name: cluster.best() for cluster in clusters}
    print(f"{load}, highest:", ", ".join(f"{name} {it.rate if it else 0:.0f}/s" for name, it in best.items()))
    return [step.record for step in best.values() if step]


def core_list(text: str) -> list[int]:
    ranges = [[int(end) for end in part.split("-")] for part in text.split(",")]
    return [core for ends in ranges for core in range(ends[0], ends[-1] + 1)]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    cores = sorted(os.sched_getaffinity(0))
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--work", type=Path, required=True, help="keeps the clusters; give each corpus its own")
    parser.add_argument("--names", nargs="+", help="of the programs, and of their folders [default: 0 1 ...]")
    parser.add_argument("--lab", type=Path, default=ROOT / "target/release/tideline-lab")
    parser.add_argument("--cores", type=core_list, default=cores[-4:], help="for the nodes, as in 4-7")
    parser.add_argument("--load-cores", type=core_list, default=cores[:-4] or cores, help="for sending the load")
    parser.add_argument("--documents", type=int, default=200_000)
    parser.add_argument("--shape", default="embedding")
    parser.add_argument("--corpus", default="", help="more of the lab's options, as in --corpus='--dimensions 384'")
    parser.add_argument("--shards", type=int, default=3)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=["deep"])
    parser.add_argument("--traffic", default="", help="more of the lab's options, as in --traffic=--http1")
    parser.add_argument("--rates", type=float, nargs="+")
    parser.add_argument("--steps", type=int, default=5, help="in each search for a rate")
    parser.add_argument("--seconds", type=float, default=10, help="of a step")
    parser.add_argument("--unchecked", action="store_true", help="leaves out the check, which reads the whole corpus")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.work.mkdir(parents=True, exist_ok=True)
    names = options.names or map(str, range(len(options.programs)))
    with contextlib.ExitStack() as stack:
        records = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work)))
        clusters, has_loaded = [], False
        for name, program in zip(names, options.programs, strict=True):
            is_new = not (options.work / name).exists()
            clusters.append(Cluster(options, name, stack.enter_context(running(options, program, options.work / name))))
            if is_new:
                clusters[-1].load()
                has_loaded = True
        time.sleep(CHECKPOINT_SECONDS * has_loaded)
        for node in (node for cluster in clusters for node in cluster.nodes):
            node.wait_for_merges()
        to_check = [record for load in options.loads for record in compare(options, clusters, load, records)]
        if to_check and not options.unchecked:
            print(output(clusters[0].bench(f"--check {' '.join(map(str, to_check))}")).strip())


if __name__ == "__main__":
    main()
