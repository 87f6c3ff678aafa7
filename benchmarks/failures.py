#!/usr/bin/env python3
"""Measures searches while one machine fails, and as it comes back. It needs root; docs/scale.md explains the table.

sudo benchmarks/failures.py --nodes 9 --documents 30000
sudo benchmarks/failures.py --nodes 36 --voters-apart
"""

import argparse
import contextlib
import csv
import os
import re
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from machines import Machine, address, isolate
from rig import CHECKPOINT_SECONDS, ROOT, Node, output, pinned, wait_until

FAULTS = ["killed", "paused", "cut_off", "late", "starved"]
WINDOW_SECONDS = 10
# The load has a burst at this second of every five, and each fault begins and ends just then.
FIRST_BURST_SECONDS = 2
WARM_UP_SECONDS = 10
LOAD_SHARE = 0.7


@dataclass
class Window:
    name: str
    began: float
    seconds: float = WINDOW_SECONDS


class Cluster:
    def __init__(self, options, folder, stack):
        self.options, self.folder = options, folder
        voters = 5 if options.voters_apart else 3
        apart = voters * options.voters_apart
        self.is_new = not (folder / "authority.key").exists()
        if self.is_new:
            sites = [address(n) + "@no-replicas" * (n < apart) for n in range(apart + options.nodes)]
            output([options.program, "cluster", "init", "--insecure", "--folder", folder, *sites[:voters]])
            output([options.program, "cluster", "add", "--folder", folder, *sites[voters:]])
        # A sixteenth of the cores sends the load, and as many are for voters that hold no replicas.
        cores = sorted(os.sched_getaffinity(0))
        few = max(1, len(cores) // 16)
        self.load_cores, voter_cores = cores[:few], cores[few : few * (1 + bool(apart))]
        cores = cores[few + len(voter_cores) :]
        # What a machine leaves unused is no use to the others.
        self.share = 1 / -(-options.nodes // len(cores))
        places = [(voter_cores[n % few], 1) for n in range(apart)]
        places += [(cores[n % len(cores)], self.share) for n in range(options.nodes)]
        self.machines = [
            stack.enter_context(Machine(n, options.program, folder, core, share, round(options.mbits * share)))
            for n, (core, share) in enumerate(places)
        ]
        self.voters, others = self.machines[:voters], self.machines[voters:]
        self.victim = others[len(others) // 2]
        self.doors = [machine for machine in others if machine is not self.victim]

    def start(self):
        for machine in self.machines:
            machine.start()
        wait_until(lambda: all(map(is_ready, self.machines)))
        if self.is_new:
            output(self.bench("--shards", self.options.nodes, "--load-only", "0/1"))
            time.sleep(CHECKPOINT_SECONDS)
        for machine in self.machines:
            machine.limit(machine.share)

    def corpus(self):
        return [self.options.program, "bench", "--documents", str(self.options.documents * self.options.nodes)]

    def bench(self, *arguments):
        return pinned(self.load_cores, *self.corpus(), "--url", ",".join(door.url for door in self.doors), *arguments)

    def traffic(self, *arguments):
        writes, stream = self.options.writes, int(time.time()) % 60_000
        return self.bench("--skip-load", "--writes", writes, "--class-ms", 0, "--stream", stream, *arguments)

    def highest_rate(self):
        report = output(self.traffic("--checks", 0, "--cores", round(self.share * self.options.nodes)))
        print(*re.findall(r"^offered.*", report, re.M), sep="\n")
        return max(map(float, re.findall(r"^offered +([\d.]+).* pass", report, re.M)))

    def leader(self):
        """From the logs, since a request for the cluster's state would connect its node to all others."""

        def last_term(voter):
            terms = re.findall(r"leading the log.*term=(\d+)", (voter.folder / "log").read_text())
            return max(map(int, terms), default=0)

        return max(self.voters, key=last_term)


def is_ready(machine):
    return Node(None, machine.url, machine.node.pid, machine.folder).is_ready()


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def strike(cluster, cases, now):
    """Yields a window for each fault and for its end, and calm ones before, between and after."""
    for number, case in enumerate([*cases, None]):
        if number in (0, len(cases) // 2, len(cases)):
            yield Window("calm", now)
            now += WINDOW_SECONDS
        if case:
            who, fault = case.split(":")
            sleep_until(now)
            with getattr(cluster.leader() if who == "leader" else cluster.victim, fault)():
                yield Window(case, now)
                sleep_until(now := now + WINDOW_SECONDS)
            yield Window(f"{case}, back", now)
            now += WINDOW_SECONDS
            if fault == "emptied":
                yield time_copy(cluster.victim)


def time_copy(machine):
    began = time.time()
    wait_until(lambda: is_ready(machine))
    seconds = time.time() - began
    size = sum(file.stat().st_size for file in machine.folder.glob("data/shards/*/*.segment"))
    print(f"an empty node was ready with {size / 1e6:.0f} MB after {seconds:.1f} s: {size / seconds / 1e6:.1f} MB/s")
    return Window("the copy alone", began, seconds)


def measure(cluster, rate, cases):
    record = cluster.folder / "record"
    calm = len({0, len(cases) // 2, len(cases)})
    seconds = FIRST_BURST_SECONDS + WARM_UP_SECONDS + WINDOW_SECONDS * (2 * len(cases) + calm)
    command = cluster.traffic("--rate", rate, "--seconds", seconds, "--record", record, "--cores", 1)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
        load.stdout.readline()
        windows = list(strike(cluster, cases, time.time() + FIRST_BURST_SECONDS + WARM_UP_SECONDS))
        print(*re.findall(r"^(?:offered|writes).*", load.stdout.read(), re.M), sep="\n")
    with open(record / "searches.csv") as file:
        searches = [(int(it["due_unix_ms"]) / 1e3, float(it["ms"]), it["failure"]) for it in csv.DictReader(file)]
    print_table(windows, searches)
    return record


def print_table(windows, searches):
    def within(window):
        return [search for search in searches if 0 <= search[0] - window.began < window.seconds]

    def percentile(window, percent):
        times = sorted(float("inf") if failure else ms for _, ms, failure in within(window))
        return times[len(times) * percent // 100]

    calm = statistics.median(percentile(window, 99) for window in windows if window.name == "calm")
    print(f"{'':<21} p50 ms  p99 ms  x calm  failed  longest gap ms")
    for window in windows:
        ends = sorted(due + ms / 1e3 for due, ms, failure in within(window) if not failure)
        gap = max((after - before for before, after in zip([window.began, *ends], ends, strict=False)), default=0)
        p50, p99, failed = percentile(window, 50), percentile(window, 99), len(within(window)) - len(ends)
        print(f"{window.name:<21}{p50:>7.0f}{p99:>8.0f}{p99 / calm:>8.1f}{failed:>8}{gap * 1e3:>8.0f}")


def parse_options():
    cases = [f"{who}:{fault}" for who in ("node", "leader") for fault in FAULTS] + ["node:emptied"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--nodes", type=int, default=9, help="machines with replicas, and shards")
    parser.add_argument("--documents", type=int, default=10_000, help="for each shard")
    parser.add_argument("--voters-apart", action="store_true", help="five more machines, in place of three of those")
    parser.add_argument("--mbits", type=int, default=1000, help="a link's speed, for each core of its machine")
    parser.add_argument("--writes", type=int, default=200, help="a second")
    parser.add_argument("--highest", type=float, help="the highest rate, if an earlier run has found it")
    parser.add_argument("--cases", nargs="+", default=cases, choices=cases, metavar="WHO:FAULT")
    parser.add_argument("--data", type=Path, help="keeps the cluster and the record, for use again")
    return parser.parse_args()


def main():
    options = parse_options()
    isolate()
    with tempfile.TemporaryDirectory() as scratch:
        with contextlib.ExitStack() as stack:
            cluster = Cluster(options, options.data or Path(scratch), stack)
            link, disk = cluster.victim.link_speed(), cluster.victim.disk_speed()
            print(f"a machine has {cluster.share:.2f} cores, a link of {link / 1e6:.1f} and a disk of {disk / 1e6:.0f} MB/s")
            cluster.start()
            record = measure(cluster, LOAD_SHARE * (options.highest or cluster.highest_rate()), options.cases)
        print(output([*cluster.corpus(), "--check", record]), end="")


if __name__ == "__main__":
    main()
