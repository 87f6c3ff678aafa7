"""The CPU of a search inside one matter, when one node holds the same documents in one shard and in many.

    many_shards.py WORK --baseline OLD/target/release/tideline

Each program loads its own copies of the default corpus, which WORK keeps for the next run, and is sent the default
mix by its own `tideline bench`. They take turns, and each round has new searches.
"""

import argparse
import os
import re
from pathlib import Path

from harness import rig

DOCUMENTS = 200_000


def bench(tools, node, shards, *arguments):
    options = ["--url", node.url, "--documents", DOCUMENTS, "--shards", shards, *arguments]
    return rig.output(rig.pinned(tools.spare_cores, tools.program, "bench", *options))


def load(tools, folder, shards):
    with tools.serve(folder, tools.spare_cores) as node:
        bench(tools, node, shards, "--load-only", "0/1")
        node.settle()


def cpu_ms(tools, folder, shards, options, stream):
    traffic = ["--skip-load", "--in-one-matter", 100, "--writes", 0, "--clients", options.clients, "--stream", stream]
    with tools.node(folder, options.cores) as node:
        # A node that has just started may fit a basis for its vectors, which is no search's cost.
        node.wait_for_merges()
        report = bench(tools, node, shards, *traffic, "--seconds", options.seconds)
    return float(re.search(r"([\d.]+) ms of CPU", report)[1])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("--program", type=Path, default=rig.ROOT / "target/release/tideline")
    parser.add_argument("--baseline", type=Path)
    parser.add_argument("--shards", type=int, nargs="+", default=[1, 400])
    parser.add_argument("--cores", type=int, nargs="+", default=[0, 1])
    parser.add_argument("--clients", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    spare_cores = sorted(os.sched_getaffinity(0) - set(options.cores))
    programs = {"new": options.program} | ({"old": options.baseline} if options.baseline else {})
    cases = {
        options.work / f"{name}-{shards}": (rig.Rig(options.work, program, None, DOCUMENTS, spare_cores), shards)
        for shards in options.shards
        for name, program in programs.items()
    }
    for folder, (tools, shards) in cases.items():
        if not folder.exists():
            load(tools, folder, shards)
    for stream in range(options.rounds):
        figures = (f"{folder.name} {cpu_ms(it[0], folder, it[1], options, stream)}" for folder, it in cases.items())
        print("ms of CPU a search: " + ", ".join(figures), flush=True)


if __name__ == "__main__":
    main()
