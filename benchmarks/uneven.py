#!/usr/bin/env python3
"""How much of its machines a cluster can use when they are uneven, fail, or are overloaded.

    cargo build --release && benchmarks/uneven.py --work /tmp/uneven even one-slow third-slow fall overload dead check

The first core sends the load, and each of the others is one machine. A rate holds if 99% of its searches are answered
within a second. The other cases start from the rate of `even`, which is kept in --work with the cluster, so a later
call can go on with it. Needs Linux, and with nine machines 9 GB of memory and 13 GB of disk.
"""

import argparse
import contextlib
import csv
import multiprocessing
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.rig import CHECKPOINT_SECONDS, ROOT, Member, kill, local_cluster, pinned, wait_until_ready

# Mostly unfiltered vector scans with a small k, which is where the time of a full shard goes.
MIX = "--kinds text=30,vector=60,sum=10 --k 10=90,100=10 --in-one-matter 0 --users 6000 --writes 5 --class-ms 0"
# The load has a burst in every five seconds. The seconds before the first don't count.
WARM_SECONDS, SCORED_SECONDS = 2, 10
# One busy loop would get a third of a core from a node with two busy threads. So several take a fixed share each.
THIEVES, THEFT_SECONDS = 4, 0.001
CASES = ["even", "one-slow", "third-slow", "dead", "fall", "overload", "lone", "check"]


@dataclass
class Step:
    rate: float
    # Shares of the searches.
    in_time: float
    late: float
    # Of the live nodes' cores.
    used: float

    def __str__(self) -> str:
        return f"{self.rate:.0f}/s missed {1 - self.in_time:.1%} (late {self.late:.1%}) cores {self.used:.0%}"


def steal(core: int, share: float, after_seconds: float, parent: int) -> None:
    time.sleep(after_seconds)
    os.sched_setaffinity(0, [core])
    began = time.monotonic() - time.process_time() / share
    while os.getppid() == parent:
        until = time.process_time() + THEFT_SECONDS
        while time.process_time() < until:
            pass
        time.sleep(max(0, began + time.process_time() / share - time.monotonic()))


@contextlib.contextmanager
def slowed(cores: Sequence[int], lost_share: float, after_seconds: float = 0) -> Iterator[None]:
    fork, task = multiprocessing.get_context("fork"), (lost_share / THIEVES, after_seconds, os.getpid())
    thieves = [fork.Process(target=steal, args=(core, *task)) for core in cores for _ in range(THIEVES)]
    for thief in thieves:
        thief.start()
    try:
        yield
    finally:
        for thief in thieves:
            thief.kill()
            thief.join()


@dataclass
class Machines:
    options: argparse.Namespace
    nodes: list[Member]

    def bench(self, arguments: str, cores: Sequence[int] = ()) -> str:
        corpus = ["--shape", "embedding", "--documents", self.options.documents * (len(self.options.cores) - 1)]
        urls = ",".join(node.url for node in self.nodes)
        command = [self.options.lab, "bench", "--url", urls, *corpus, *arguments.split()]
        return subprocess.run(pinned(cores or self.options.cores[:1], *command), capture_output=True, text=True).stdout

    def traffic(self, arguments: str) -> str:
        return self.bench(f"--skip-load {MIX} --stream {int(time.time()) % 60_000} {arguments}")

    def closed_loop(self, clients: int) -> float:
        return float(re.findall(r"([\d.]+) searches", self.traffic(f"--clients {clients} --seconds 3 --checks 0"))[-1])

    def step(self, rate: float) -> Step:
        record, seconds = tempfile.mkdtemp(dir=self.options.work, prefix="step-"), WARM_SECONDS + SCORED_SECONDS
        before = sum(node.cpu_seconds() for node in self.nodes)
        self.traffic(f"--rate {rate:.0f} --seconds {seconds} --checks 4 --record {record}")
        used = (sum(node.cpu_seconds() for node in self.nodes) - before) / seconds / len(self.nodes)
        with Path(record, "searches.csv").open() as file:
            rows = list(csv.DictReader(file))
        scored_from = min(float(row["due_unix_ms"]) for row in rows) + 1000 * WARM_SECONDS
        rows = [row for row in rows if float(row["due_unix_ms"]) >= scored_from]
        in_time = sum(not row["failure"] and float(row["ms"]) < 1000 for row in rows) / len(rows)
        return Step(rate, in_time, 1 - in_time - sum("Overloaded" in row["failure"] for row in rows) / len(rows), used)

    def highest_rate(self, first: float) -> float:
        """Goes up after a pass and down after a failure, and halves its stride at each turn."""
        steps, stride = [self.step(first)], 0.08
        while len(steps) < self.options.steps:
            passed = [step.in_time >= 0.99 for step in steps[-2:]]
            stride /= len(set(passed))
            steps.append(self.step(steps[-1].rate * (1 + stride) ** (1 if passed[-1] else -1)))
        print(*steps, sep="; ")
        return max((step.rate for step in steps if step.in_time >= 0.99), default=0)


def measure(machines: Machines, case: str) -> str:
    options, count = machines.options, len(machines.nodes)
    kept_rate, records = options.work / "even-rate", options.work.glob("step-*")
    if case == "even":
        kept_rate.write_text(str(machines.highest_rate(0.9 * machines.closed_loop(600))))
        return f"{float(kept_rate.read_text()):.0f} a second"
    if case == "lone":
        return f"{machines.closed_loop(1):.0f} a second"
    if case == "check":
        return machines.bench(f"--check {' '.join(map(str, records))}", options.cores).strip()
    even = float(kept_rate.read_text())
    if case == "fall":
        with slowed(options.cores[-3:-2], 0.75, after_seconds=WARM_SECONDS + 3):
            return str(machines.step(0.7 * even))
    if case == "overload":
        steps = [machines.step(times * even) for times in (1.1, 2, 5)]
        return "; ".join(f"{step.in_time * step.rate / even:.0%} served, {step.late:.1%} late" for step in steps)
    # The last nodes are no voters. Some of the slow ones are neighbours, and some are not.
    slow = {"one-slow": options.cores[-3:-2], "third-slow": [*options.cores[-4:-2], options.cores[-1]]}.get(case, [])
    if case == "dead":
        kill([machines.nodes.pop()])
    ideal = even * (len(machines.nodes) - len(slow) / 2) / count
    with slowed(slow, 0.5):
        return f"{machines.highest_rate(0.9 * ideal) / ideal:.0%} of the ideal"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", choices=CASES, help="`dead` leaves its machine dead, so put it last")
    parser.add_argument("--cores", type=lambda it: [*map(int, it.split(","))], default=[*range(10)], help="as in 0,1,2")
    parser.add_argument("--documents", type=int, default=90_000, help="for each machine")
    parser.add_argument("--shards", type=int, default=36)
    parser.add_argument("--steps", type=int, default=4, help="in each search for a rate")
    parser.add_argument("--first-port", type=int, default=23_000)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--lab", type=Path, default=ROOT / "target/release/tideline-lab")
    parser.add_argument("--work", type=Path, required=True)
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    hosts = [f"127.0.0.1:{options.first_port + 2 * number}" for number in range(len(options.cores) - 1)]
    is_new = not options.work.exists()
    with local_cluster(options.program, options.work, hosts) as nodes:
        for node, core in zip(nodes, options.cores[1:], strict=True):
            node.start("--memory-limit", "3GiB", within=pinned([core]), keeps_log=True)
        wait_until_ready(nodes)
        machines = Machines(options, list(nodes))
        if is_new:
            print(machines.bench(f"--shards {options.shards} --replicas 3 --load-only 0/1", options.cores).strip())
            time.sleep(CHECKPOINT_SECONDS)
            for node in nodes:
                node.wait_for_merges()
        machines.closed_loop(200)
        for case in options.cases:
            print(f"{case}: {measure(machines, case)}", flush=True)


if __name__ == "__main__":
    main()
