#!/usr/bin/env python3
"""What vector searches and weighted sums cost on small shards, alone and among many, with two programs in turn.

    benchmarks/small_shards.py --work FOLDER --baseline PROGRAM

It prints the node's milliseconds of CPU for a top 10, and for lone searches the milliseconds of waiting too.
Each node has two cores, and the clients get the rest. A folder that is already loaded is used again.
"""

import argparse
import contextlib
import itertools
import os
from collections import defaultdict
from pathlib import Path

from full_shard import found
from harness.rig import ROOT, Node, Rig, output

NODE_CORES = 2
# The kind of ranking, the percentage of searches in one matter, and how many are in flight.
CASES = list(itertools.product(["vector", "sum"], [0, 100], [1, 64]))


def bench(node: Node, *options: object) -> str:
    return str(
        output(node.rig.bench_command(node.url, "--shape", "embedding", "--writes", 0, "--class-ms", 0, *options))
    )


def compare(arguments: argparse.Namespace, nodes: dict[str, Node], kind: str, in_one_matter: int, clients: int) -> str:
    traffic = ["--kinds", f"{kind}=100", "--k", "10=100", "--in-one-matter", in_one_matter, "--clients", clients]
    figures = defaultdict(list)
    for _ in range(arguments.runs):
        stream = int.from_bytes(os.urandom(2))
        for name, node in nodes.items():
            report = bench(node, "--skip-load", *traffic, "--seconds", arguments.seconds, "--stream", stream)
            figures[f"CPU {name}"].append(found(r"([\d.]+) ms of CPU", report))
            if clients == 1:
                figures[f"wait {name}"].append(1e3 / found(r"([\d.]+) searches a second", report))
    return "; ".join(f"{name} {' '.join(f'{ms:.2f}' for ms in runs)}" for name, runs in sorted(figures.items()))


def measure(arguments: argparse.Namespace, documents: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        nodes = {}
        for name, program in {"old": arguments.baseline, "new": arguments.program}.items():
            rig = Rig(arguments.work, program, None, documents, cores[NODE_CORES:])
            folder = arguments.work / f"{name}-{documents}"
            if not folder.exists():
                with rig.serve(folder, cores) as node:
                    bench(node, "--load-only", "0/1")
                    node.settle()
            nodes[name] = stack.enter_context(rig.serve(folder, cores[:NODE_CORES]))
        # The check also warms the nodes up.
        for name, node in nodes.items():
            checked = found(r"(\d+) answers checked", bench(node, "--skip-load", "--rate", 50, "--seconds", 2))
            print(f"{documents} documents, {name}: {checked:.0f} answers equal the reference's", flush=True)
        for kind, in_one_matter, clients in CASES:
            figures = compare(arguments, nodes, kind, in_one_matter, clients)
            print(f"  {kind}{' in one matter' * bool(in_one_matter)}, {clients} at once: {figures}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--baseline", type=Path, required=True)
    parser.add_argument("--documents", type=int, nargs="+", default=[20_000, 100_000, 400_000])
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    arguments.work.mkdir(parents=True, exist_ok=True)
    for documents in arguments.documents:
        measure(arguments, documents)


if __name__ == "__main__":
    main()
