#!/usr/bin/env python3
"""The default mix on three nodes of this machine, as it is and with all searches in one matter.

    benchmarks/three_nodes.py target/release/tideline --work FOLDER --shard-documents 30000 300000

It prints the rate of a closed loop, and the CPU of all nodes for a search. The first run in a folder loads it, and
checks a sample of the answers. To compare two programs, give each a folder and run them in turn.
"""

import argparse
import contextlib
import os
import re
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness.rig import CHECKPOINT_SECONDS, output


@contextlib.contextmanager
def cluster(program: Path, folder: Path) -> Iterator[str]:
    """Yields the nodes' URLs."""
    with subprocess.Popen([program, "cluster", "up", "--data", folder], stdout=subprocess.PIPE, text=True) as nodes:
        try:
            assert nodes.stdout
            yield next(found[1] for line in nodes.stdout if (found := re.search(r"TIDELINE_URL=(\S+)", line)))
        finally:
            nodes.terminate()


def measure(options: argparse.Namespace, shard_documents: int) -> None:
    folder = options.work / str(shard_documents)
    is_new = not folder.exists()
    with cluster(options.program, folder) as urls:

        def bench(flags: str) -> str:
            corpus = f"--url {urls} --shards {options.shards} --documents {options.shards * shard_documents}"
            stream = f"--stream {int.from_bytes(os.urandom(2))}"
            return str(output([options.program, "bench", *f"{corpus} {stream} {flags}".split()]))

        if is_new:
            bench("--load-only 0/1")
            time.sleep(CHECKPOINT_SECONDS)
            print(*re.findall(r"\d+ answers checked", bench("--skip-load --rate 100 --seconds 1 --class-ms 0")))
        loop = f"--skip-load --clients {options.clients} --seconds"
        bench(f"{loop} {options.seconds / 2}")
        for in_one_matter in (50, 100):
            report = bench(f"{loop} {options.seconds} --in-one-matter {in_one_matter}").strip()
            print(f"shards of {shard_documents}, {in_one_matter}% in one matter: {report}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--shard-documents", type=int, nargs="+", default=[30_000, 300_000])
    parser.add_argument("--shards", type=int, default=3)
    parser.add_argument("--clients", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=4)
    options = parser.parse_args()
    for shard_documents in options.shard_documents:
        measure(options, shard_documents)


if __name__ == "__main__":
    main()
