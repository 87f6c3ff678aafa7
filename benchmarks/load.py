#!/usr/bin/env python3
"""Holds programs at the same fixed rates, in turn: beside a greedy user, and in an overload.

benchmarks/load.py --programs old/tideline target/release/tideline --cases deep wildcards writes bulk
benchmarks/load.py --nodes 8 --cores 1 --documents 20000 --highest 2000 --cases 2 5 2:paused --https

R is the highest rate that the first program holds for a minute. A greedy case is 500 users at 0.5 R beside one
with 300 requests in flight. A number is that many times R, and `:paused` stops one node after another meanwhile.
"""

import argparse
import contextlib
import itertools
import os
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness.records import outcome, read_rows
from harness.rig import CHECKPOINT_SECONDS, ROOT, Member, kill, output, pinned, wait_until

GREEDS = ["deep", "wildcards", "writes", "bulk"]
USERS, IN_FLIGHT = 500, 300
# An overload begins as a jump from this share of R.
USUAL_SHARE, LEAD_IN_SECONDS = 0.7, 3
PAUSE_SECONDS, PAUSE_EVERY_SECONDS = 1, 1.5
streams = itertools.count(1)


class Cluster:
    """One program's nodes, each held to its cores."""

    def __init__(self, options, program, folder):
        self.options, self.folder = options, folder
        hosts = [f"127.0.0.1:{options.port + 2 * number}" for number in range(options.nodes)]
        self.is_new = not folder.exists()
        if self.is_new:
            output([program, "cluster", "init", *["--insecure"] * (not options.https), "--folder", folder, *hosts])
        self.nodes = [Member(program, folder / f"n{number + 1}", host) for number, host in enumerate(hosts)]
        self.urls = [f"{'https' if options.https else 'http'}://{host}" for host in hosts]
        self.environment = dict(os.environ)
        if options.https:
            key = (folder / "root.key").read_text().strip()
            self.environment |= {"TIDELINE_KEY": key, "TIDELINE_CA": str(folder / "authority.pem")}
        cores = sorted(os.sched_getaffinity(0))
        self.load_cores, self.node_cores = cores[: options.load_cores], cores[options.load_cores :]

    @contextlib.contextmanager
    def running(self):
        cores = itertools.cycle(self.node_cores)
        try:
            for node in self.nodes:
                node.start(within=pinned(itertools.islice(cores, self.options.cores)), keeps_log=True)
            for url in self.urls:
                wait_until(lambda url=url: self.is_ready(url))
            if self.is_new:
                report = self.bench("--shards", self.options.nodes, "--load-only", "0/1").communicate()[0]
                assert "loaded" in report, report
                time.sleep(CHECKPOINT_SECONDS)
                self.is_new = False
            self.traffic("--clients", 16, "--seconds", 2).communicate()
            yield
        finally:
            kill(self.nodes)

    def is_ready(self, url):
        return subprocess.run(["curl", "-fsk", "--noproxy", "*", f"{url}/readyz"], capture_output=True).returncode == 0

    def corpus(self):
        return [self.options.generator, "bench", "--documents", self.options.documents * self.options.nodes]

    def bench(self, *arguments, urls=None):
        command = pinned(self.load_cores, *self.corpus(), "--url", ",".join(urls or self.urls), *arguments)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.Popen(command, text=True, env=self.environment, **pipes)

    def traffic(self, *arguments, urls=None):
        return self.bench(
            "--skip-load", "--class-ms", 0, "--cores", 1, "--stream", next(streams), *arguments, urls=urls
        )

    def hold(self, name, rate, seconds, *arguments, urls=None):
        options = ["--rate", rate, "--seconds", seconds, "--users", USERS, "--record", self.folder / name]
        return self.traffic(*options, *arguments, urls=urls)

    def searches(self, name):
        return read_rows(self.folder / name / "searches.csv")


def highest_rate(cluster):
    """Steps of ten seconds flatter, so it goes down from the best of them until a minute passes."""
    report = cluster.traffic("--checks", 0).communicate()[0]
    rate = max(map(float, re.findall(r"^offered +([\d.]+).* pass", report, re.M)))
    while " pass" not in cluster.traffic("--checks", 0, "--rate", rate, "--seconds", 60).communicate()[0]:
        rate *= 0.93
    return round(rate)


def percentile(searches, percent):
    times = sorted(float(search["ms"]) for search in searches) or [0]
    return times[len(times) * percent // 100]


def beside_greedy(cluster, highest, greed):
    def greedy(seconds):
        return cluster.traffic("--clients", IN_FLIGHT, "--greedy", greed, "--seconds", seconds, "--writes", 0)

    def served(process):
        return float(re.search(r"had ([\d.]+) requests", process.communicate()[0])[1])

    seconds = cluster.options.seconds
    users, one = cluster.hold("record", highest / 2, seconds), greedy(seconds)
    beside = served(one)
    users.communicate()
    time.sleep(2)
    alone, searches = served(greedy(seconds / 2)), cluster.searches("record")
    missed = 100 * sum(outcome(search) != "in_time" for search in searches) / len(searches)
    p99 = percentile([search for search in searches if not search["failure"]], 99)
    return f"missed {missed:.2f}%, p99 {p99:.0f} ms; the one got {beside:.0f} a second, and {alone:.0f} alone"


def overload(cluster, highest, times, is_paused):
    """The nodes that are paused take no requests, as a load balancer would see to."""
    seconds = cluster.options.seconds
    victims = cluster.nodes[: len(cluster.nodes) // 2] if is_paused else []
    urls = cluster.urls[len(victims) :]
    usual = cluster.hold("record", USUAL_SHARE * highest, LEAD_IN_SECONDS + seconds, urls=urls)
    time.sleep(LEAD_IN_SECONDS)
    extra = cluster.hold("extra", (times - USUAL_SHARE) * highest, seconds, "--writes", 0, "--checks", 0, urls=urls)
    for victim in itertools.islice(itertools.cycle(victims), int(seconds / PAUSE_EVERY_SECONDS)):
        time.sleep(PAUSE_EVERY_SECONDS - PAUSE_SECONDS)
        os.kill(victim.pid, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        os.kill(victim.pid, signal.SIGCONT)
    usual.communicate(), extra.communicate()
    began = min(int(search["due_unix_ms"]) for search in cluster.searches("extra"))
    both = cluster.searches("record") + cluster.searches("extra")
    searches = [search for search in both if 0 <= int(search["due_unix_ms"]) - began < seconds * 1000]
    counts = {name: [it for it in searches if outcome(it) == name] for name in ("in_time", "late", "refused", "failed")}
    served = len(counts["in_time"]) / seconds / highest
    rest = f"{len(counts['late'])} late, {len(counts['failed'])} failed of {len(searches)}"
    return f"{served:.2f} R in time, {rest}; nine in ten refusals within {percentile(counts['refused'], 90):.0f} ms"


def usual_load(cluster, highest):
    report = cluster.hold("record", USUAL_SHARE * highest, cluster.options.seconds).communicate()[0]
    missed, p50, p99, cpu = re.search(r"^all +\d+ +(\d+) +(\S+) +(\S+) +(\S+)", report, re.M).groups()
    return f"{cpu} ms of CPU a search, p50 {p50} ms, p99 {p99} ms, {missed} missed"


def run(cluster, highest, case):
    if case in GREEDS:
        return beside_greedy(cluster, highest, case)
    if case == "usual":
        return usual_load(cluster, highest)
    if case == "highest":
        return str(highest_rate(cluster))
    return overload(cluster, highest, float(case.partition(":")[0]), case.endswith(":paused"))


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--programs", type=Path, nargs="+", default=[ROOT / "target/release/tideline"])
    parser.add_argument("--generator", type=Path, default=ROOT / "target/release/tideline", help="sends all the load")
    parser.add_argument("--cases", nargs="+", default=GREEDS, help="also `usual`, for 0.7 R, and `highest`")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cores", type=int, default=2, help="for each node; nodes share them if there are too few")
    parser.add_argument("--load-cores", type=int, default=2, help="for the load generators alone")
    parser.add_argument("--documents", type=int, default=66_000, help="for each node")
    parser.add_argument("--port", type=int, default=7700, help="of the first node; each takes two")
    parser.add_argument("--highest", type=float, help="R, if an earlier run has found it")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--https", action="store_true", help="with keys and the audit log")
    parser.add_argument("--check", action="store_true", help="hold each run's sampled answers against the reference")
    parser.add_argument("--data", type=Path, help="keeps each program's cluster under its file's stem, for use again")
    return parser.parse_args()


def main():
    options = parse_options()
    highest = options.highest
    with tempfile.TemporaryDirectory() as scratch:
        for _, (number, program) in itertools.product(range(options.repeats), enumerate(options.programs)):
            folder = options.data / program.stem if options.data else Path(scratch, str(number))
            cluster = Cluster(options, program, folder)
            with cluster.running():
                if not highest:
                    print("R is", highest := highest_rate(cluster), flush=True)
                for case in options.cases:
                    print(f"{program.name} {case}: {run(cluster, highest, case)}", flush=True)
                    if options.check:
                        print(output([*map(str, cluster.corpus()), "--check", folder / "record"]), end="")


if __name__ == "__main__":
    main()
