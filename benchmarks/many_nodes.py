#!/usr/bin/env python3
"""What a large cluster costs each of its nodes, with all of them as processes on this machine: the time
to form, CPU when idle, threads and connections, and exact answers while every twentieth is killed.

    cargo build --release && benchmarks/many_nodes.py --nodes 1000

Needs Linux, and about 40 MB of memory for each node. The first six hold no replicas; five of them vote.
"""

import argparse
import re
import shutil
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from harness.rig import CHECKPOINT_SECONDS, ROOT, Member, kill, local_cluster, wait_until_ready

WITHOUT_REPLICAS = 6
DOCUMENTS_A_SHARD = 100
KILLED_ONE_IN = 20
OUTAGE_SECONDS = 10


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--searches", type=int, default=10, help="a second")
    parser.add_argument("--writes", type=int, default=50, help="a second")
    parser.add_argument("--seconds", type=int, default=30, help="of each phase")
    parser.add_argument("--first-port", type=int, default=24_000)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--work", type=Path, help="by default the folder for temporary files")
    return parser.parse_args()


def start(nodes):
    """Returns the seconds until all of them are ready."""
    began = time.monotonic()
    for node in nodes:
        node.start("--threads", 2)
    wait_until_ready(nodes)
    return time.monotonic() - began


@dataclass
class Cluster:
    program: Path
    nodes: list[Member]

    def bench(self, doors, *options):
        shards = len(self.nodes) - WITHOUT_REPLICAS
        urls = ",".join(node.url for node in doors)
        command = ["bench", "--url", urls, "--shards", shards, "--documents", shards * DOCUMENTS_A_SHARD, *options]
        return subprocess.Popen([self.program, *map(str, command)], stdout=subprocess.PIPE, text=True)

    def report(self, name, figure):
        figures = [figure(node) for node in self.nodes]
        few, many = figures[:WITHOUT_REPLICAS], figures[WITHOUT_REPLICAS:]
        others = " ".join(f"{it:.4g}" for it in few)
        print(f"{name}: mean {statistics.mean(many):.3g}, most {max(many):.3g}; without replicas {others}", flush=True)

    def take_census(self, phase):
        self.report(f"{phase}, sockets", sockets)
        self.report(f"{phase}, threads", lambda node: node.counter("status", "Threads"))
        self.report(f"{phase}, MB", lambda node: node.counter("status", "RssAnon") / 1000)

    def measure_cpu(self, phase, seconds):
        before = {node.pid: (node.cpu_seconds(), time.monotonic()) for node in self.nodes}
        time.sleep(seconds)

        def percent(node):
            cpu_seconds, since = before[node.pid]
            return 100 * (node.cpu_seconds() - cpu_seconds) / (time.monotonic() - since)

        self.report(f"{phase}, % of a core", percent)


def sockets(node):
    return sum(it.is_socket() for it in Path(f"/proc/{node.pid}/fd").iterdir())


def finish(bench):
    """Returns whether the rate was held and every checked answer was right."""
    print(*re.findall(r"^(?:offered|\d+ writes|\d+ answers).*", bench.communicate()[0], re.M), sep="\n", flush=True)
    return bench.returncode == 0


def measure(cluster, arguments):
    everyone, seconds = cluster.nodes, arguments.seconds
    print(f"{arguments.nodes} nodes formed a cluster in {start(everyone):.1f} s")
    holders, began = everyone[WITHOUT_REPLICAS:], time.monotonic()
    assert cluster.bench(holders[:1], "--load-only", "0/1").wait() == 0
    print(f"loaded in {time.monotonic() - began:.1f} s")
    time.sleep(CHECKPOINT_SECONDS + 5)
    cluster.measure_cpu("idle", seconds)
    cluster.take_census("idle")

    rates = ["--rate", arguments.searches, "--writes", arguments.writes]
    load = ["--skip-load", *rates, "--seconds", seconds, "--class-ms", 0]
    bench = cluster.bench(holders, *load)
    cluster.measure_cpu("busy", seconds)
    cluster.take_census("busy")
    was_held = finish(bench)

    victims = holders[::KILLED_ONE_IN]
    bench = cluster.bench([node for node in holders if node not in victims], *load, "--stream", 1)
    time.sleep(seconds / 3)
    kill(victims)
    for node in victims[::2]:
        shutil.rmtree(node.folder)
    time.sleep(OUTAGE_SECONDS)
    print(f"{len(victims)} were killed, half with their disks, and rejoined in {start(victims):.1f} s")
    assert finish(bench) and was_held


def main():
    arguments = parse_arguments()
    hosts = [f"127.0.0.1:{arguments.first_port + 2 * number}" for number in range(arguments.nodes)]
    with (
        tempfile.TemporaryDirectory(dir=arguments.work) as folder,
        local_cluster(arguments.program, Path(folder), hosts, WITHOUT_REPLICAS) as nodes,
    ):
        measure(Cluster(arguments.program, nodes), arguments)


if __name__ == "__main__":
    main()
