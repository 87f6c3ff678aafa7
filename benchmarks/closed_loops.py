#!/usr/bin/env python3
"""Compares programs on one node through HTTP, with clients that each wait for an answer before they send again.

    benchmarks/closed_loops.py old/tideline target/release/tideline --documents 30000 --cores 1

The programs take turns in each cell, and the last one sends all the load. A cell shows each program's median
of requests a second, and then the share of its cores that it used. A low share beside a low rate means waiting.
"""

import argparse
import contextlib
import itertools
import os
import re
import statistics
import tempfile
from pathlib import Path

from harness.rig import Node, Rig, output

UNFILTERED = "--k 10=100 --in-one-matter 0 --writes 0"
# The loads with writes come last, since they change the collection.
LOADS = {
    "vector": f"--kinds vector=100 {UNFILTERED}",
    "keyword": f"--kinds text=100 {UNFILTERED}",
    "filtered": "--kinds vector=100 --k 10=100 --in-one-matter 100 --writes 0",
    "mix": "--writes 0",
    "mix+writes": "",
    "writes": "--greedy writes --writes 0",
}
streams = itertools.count(1)


def bench(options: argparse.Namespace, node: Node, flags: str) -> str:
    sender = Rig(node.rig.work, options.programs[-1], None, options.documents, node.rig.spare_cores)
    report: str = output(sender.bench_command(node.url, "--shape", options.shape, *flags.split()))
    return report


def measure(options: argparse.Namespace, node: Node, flags: str) -> tuple[float, float]:
    """Returns the requests a second, and the share of the node's cores that they took, or 0 if that is unknown."""
    report = bench(options, node, f"--skip-load --seconds {options.seconds} {flags}")
    found = re.search(r"([\d.]+) (?:searches|requests) a second(?:, ([\d.]+) ms)?", report)
    assert found, report
    return float(found[1]), float(found[1]) * float(found[2] or 0) / 1000 / options.cores


def cell(options: argparse.Namespace, nodes: list[Node], flags: str) -> str:
    turns = [
        [measure(options, node, f"{flags} --stream {stream}") for node in nodes]
        for stream in itertools.islice(streams, options.repeats)
    ]
    medians = [map(statistics.median, zip(*runs, strict=True)) for runs in zip(*turns, strict=True)]
    return " ".join(f"{rate:.0f}" + f"/{share:.0%}" * (share > 0) for rate, share in medians)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--documents", type=int, default=30_000)
    parser.add_argument("--shape", default="embedding")
    parser.add_argument("--cores", type=int, default=1, help="for the node; the others send the load")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--clients", type=int, nargs="+", default=[1, 4, 16, 64, 256])
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data", type=Path, help="keeps the nodes' folders, for use again")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        work = options.data or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        nodes, loaded = [], []
        for number, program in enumerate(options.programs):
            rig = Rig(work, program, None, options.documents, cores[: -options.cores], latency_goal_ms=1000)
            is_new = not (work / str(number)).exists()
            nodes.append(stack.enter_context(rig.serve(work / str(number), cores[-options.cores :])))
            if is_new:
                bench(options, nodes[-1], "--load-only 0/1")
                loaded.append(nodes[-1])
        for node in loaded[-1:]:
            node.settle()
        for node in nodes:
            node.wait_for_merges()
            # This fails if a sampled answer differs from the reference's.
            bench(options, node, "--skip-load --rate 50 --seconds 1 --writes 0 --class-ms 0")
        for load in options.loads:
            cells = [f"{n}: {cell(options, nodes, f'{LOADS[load]} --clients {n}')}" for n in options.clients]
            print(load, " | ".join(cells), flush=True)


if __name__ == "__main__":
    main()
