#!/usr/bin/env python3
"""Kills one of three nodes under load, so that a node with a small page cache must search replicas that were cold.

    benchmarks/takeover.py --work FOLDER --peers FOLDER [--documents N]

Each node holds all three shards. The first has its data in --work, and 16 GiB for 15 million documents, page cache
included. Its disk does 3,000 reads a second at that size, and more in proportion for smaller shards, whose searches are
quicker but read as much. That needs root and control groups of version 1. The first run only loads the cluster.
"""

import argparse
import contextlib
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from failures import Window, print_table
from full_shard import KINDS, WRITES_A_SECOND, Stream, found
from harness.records import read_rows
from harness.rig import ROOT, Member, kill, local_cluster, pinned, wait_until_ready
from small_cache import Group, forget_earlier_runs

FULL_DOCUMENTS, FULL_BYTES, FULL_READS = 15_000_000, 16 << 30, 3000
# Of what three nodes serve. That is nine tenths of what two should.
LOAD_SHARE = 0.6
WINDOWS = ["calm", "killed", "later", "later still"]


def bench(arguments: argparse.Namespace, nodes: list[Member], *options: object) -> str:
    urls = ",".join(node.url for node in nodes)
    corpus = ["--url", urls, "--documents", arguments.documents, "--shape", "embedding", "--shards", 3]
    command = pinned(arguments.client_cores, arguments.program, "bench", *corpus, *options)
    report = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    assert "WRONG ANSWER" not in report, report
    return report


def measure(arguments: argparse.Namespace, survivors: list[Member], victim: Member) -> None:
    traffic = Stream(victim, KINDS, 50, WRITES_A_SECOND).options()
    for stream in range(2):
        report = bench(arguments, survivors, *traffic, "--clients", 512, "--seconds", 5, "--stream", stream)
    rate, record = LOAD_SHARE * found(r"([\d.]+) searches a second", report), arguments.work / "record"
    options = ["--rate", rate, "--seconds", len(WINDOWS) * arguments.seconds + 1, "--stream", 2, "--record", record]
    with ThreadPoolExecutor() as pool:
        began = time.time() + 1
        load = pool.submit(bench, arguments, survivors, *traffic, *options)
        time.sleep(arguments.seconds + 1)
        kill([victim])
    print(*re.findall(r"^(?:offered|mean ms).*", load.result(), re.M), sep="\n")
    rows = read_rows(record / "searches.csv")
    searches = [(int(it["due_unix_ms"]) / 1e3, float(it["ms"]), it["failure"]) for it in rows]
    seconds = arguments.seconds
    windows = [Window(name, began + place * seconds, seconds) for place, name in enumerate(WINDOWS)]
    print_table(windows, searches)  # type: ignore[no-untyped-call]
    print(*re.findall(r"^tideline_disk_read.*", survivors[0].ask("/metrics").decode(), re.M), sep="\n", flush=True)
    print(bench(arguments, survivors, "--check", record), end="")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--peers", type=Path, required=True, help="for the rest of the cluster")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--documents", type=int, default=FULL_DOCUMENTS)
    parser.add_argument("--seconds", type=float, default=5)
    arguments = parser.parse_args()
    allowed, data = sorted(os.sched_getaffinity(0)), arguments.work / "data"
    *cores, arguments.client_cores = (allowed[place::4] for place in range(4))
    hosts = [f"127.0.0.1:{port}" for port in (27700, 27710, 27720)]
    with contextlib.ExitStack() as stack:
        small, victim, other = nodes = stack.enter_context(local_cluster(arguments.program, arguments.peers, hosts))
        if not data.exists():
            data.mkdir(parents=True)
            small.folder.symlink_to(data.resolve())
            for node in nodes:
                node.start()
            wait_until_ready(nodes)
            print(bench(arguments, nodes, "--load-only", "0/1"), end="")
            small.settle()
            return
        victim.start(within=pinned(cores[1]))
        other.start(within=pinned(cores[2]))
        forget_earlier_runs(data)
        group, limit_bytes = Group(data), FULL_BYTES * arguments.documents // FULL_DOCUMENTS
        options = ["--config", small.home / "node.toml", "--memory-limit", limit_bytes]
        stack.enter_context(group.running(pinned(cores[0], arguments.program, "node", *options)))
        group.limit_memory(limit_bytes)
        group.limit_disk(FULL_READS * FULL_DOCUMENTS // arguments.documents)
        wait_until_ready(nodes)
        measure(arguments, [small, other], victim)


if __name__ == "__main__":
    main()
