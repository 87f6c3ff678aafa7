#!/usr/bin/env python3
"""Measures searches while one machine fails, and as it comes back. It needs root.

sudo benchmarks/failures.py --nodes 9 --documents 20000 --writes 50
sudo benchmarks/failures.py --nodes 28 --documents 15000 --voters-apart
"""

import contextlib
import itertools
import re
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import LOAD_SHARE, Cluster, cluster_options
from harness.machines import isolate
from harness.records import read_rows
from harness.rig import output, wait_until

FAULTS = ["killed", "paused", "cut_off", "late", "starved"]
WINDOW_SECONDS = 10
# The load has a burst at this second of every five, and each fault begins and ends just then.
FIRST_BURST_SECONDS = 2
WARM_UP_SECONDS = 10


@dataclass
class Window:
    name: str
    began: float
    seconds: float = WINDOW_SECONDS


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
    wait_until(machine.node.is_ready)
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
    rows = read_rows(record / "searches.csv")
    searches = [(int(it["due_unix_ms"]) / 1e3, float(it["ms"]), it["failure"]) for it in rows]
    print_table(windows, searches)
    return record


def print_table(windows, searches):
    def within(window):
        return [search for search in searches if 0 <= search[0] - window.began < window.seconds]

    def percentile(window, percent):
        times = sorted(float("inf") if failure else ms for _, ms, failure in within(window))
        return times[len(times) * percent // 100]

    answers = sorted(due + ms / 1e3 for due, ms, failure in searches if not failure)
    calm = statistics.median(percentile(window, 99) for window in windows if window.name == "calm")
    print(f"{'':<21} p50 ms  p99 ms  x calm  failed  longest gap ms")
    for window in windows:
        end = window.began + window.seconds
        moments = [window.began, *(answer for answer in answers if window.began < answer < end), end]
        gap = max(after - before for before, after in itertools.pairwise(moments))
        p50, p99 = percentile(window, 50), percentile(window, 99)
        failed = sum(bool(failure) for *_, failure in within(window))
        print(f"{window.name:<21}{p50:>7.0f}{p99:>8.0f}{p99 / calm:>8.1f}{failed:>8}{gap * 1e3:>8.0f}")


def parse_options():
    cases = [f"{who}:{fault}" for who in ("node", "leader") for fault in FAULTS] + ["node:emptied"]
    parser = cluster_options(__doc__)
    parser.add_argument("--cases", nargs="+", default=cases, choices=cases, metavar="WHO:FAULT")
    return parser.parse_args()


def main():
    options = parse_options()
    isolate()
    with tempfile.TemporaryDirectory() as scratch:
        with contextlib.ExitStack() as stack:
            cluster = Cluster(options, options.data or Path(scratch), stack)
            link, disk = cluster.victim.link_speed(), cluster.victim.disk_speed()
            print(f"a machine has {cluster.share:.2f} cores; link {link / 1e6:.1f} MB/s, disk {disk / 1e6:.0f} MB/s")
            cluster.start()
            record = measure(cluster, LOAD_SHARE * (options.highest or cluster.highest_rate()), options.cases)
        print(output([*cluster.corpus(), "--check", record]), end="")


if __name__ == "__main__":
    main()
