#!/usr/bin/env python3
"""What one replica costs to load, to keep and to start, for each of some programs in turn.

benchmarks/footprint.py --work FOLDER --documents 5000000 old/tideline target/release/tideline

The heap is the process's anonymous memory less that of an empty node, after a restart and again after searches.
A node with memory to spare pins more, so set --restart-limit to a third of the node that you plan for.
"""

import argparse
import os
import subprocess
import time
from pathlib import Path
from unittest.mock import patch

from harness.rig import Node, Rig

SEARCHES = ["--skip-load", "--kinds", "text=60,vector=40,sum=10", "--k", "3=720,5=135,12=223,49=22", "--clients", 64]


def bench(node: Node, *options: object) -> None:
    command = node.rig.bench_command(node.url, "--shape", "embedding", *options)
    report = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert report.returncode == 0 and "WRONG ANSWER" not in report.stdout, report.stdout


def evict(files: list[Path]) -> None:
    for path in files:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def load(node: Node) -> dict[str, float]:
    began = time.monotonic()
    bench(node, "--load-only", "0/1")
    seconds = node.wait_for_merges() - began
    node.settle()
    kept_bytes = sum(path.stat().st_size for path in node.folder.rglob("*.segment"))
    return {
        "load s": seconds,
        "CPU us/document": node.cpu_seconds() * 1e6 / node.rig.documents,
        "written/kept": node.counter("io", "write_bytes") / kept_bytes,
        "disk/document": kept_bytes / node.rig.documents,
    }


def measure(rig: Rig, folder: Path, cores: list[int], starts: int, limit: str | None) -> dict[str, float]:
    with rig.serve(folder, cores) as node:
        empty_bytes = node.counter("status", "RssAnon") * 1024
        figures = load(node)
    print("loaded:", figures, flush=True)
    environment = {"TIDELINE_MEMORY_LIMIT": limit} if limit else {}
    for number in range(1, starts + 1):
        # A node that knows that its limit has been lowered opens one file at a time.
        (folder / "memory-limit").unlink(missing_ok=True)
        evict(list(folder.rglob("*.segment")))
        began = time.monotonic()
        with patch.dict(os.environ, environment), rig.serve(folder, cores) as node:
            assert node.documents() == rig.documents
            figures[f"cold start {number} s"] = time.monotonic() - began
            figures["start CPU s"] = node.cpu_seconds()
            if number == starts:
                figures["heap/document"] = (node.memory_bytes() - empty_bytes) / rig.documents
                bench(node, *SEARCHES, "--seconds", 3, "--checks", 0)
                figures["after searches"] = (node.memory_bytes() - empty_bytes) / rig.documents
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="+", type=Path, help="tideline-lab must lie beside each")
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--starts", type=int, default=3)
    parser.add_argument("--restart-limit", help="the memory limit after the load, such as 5GiB")
    arguments = parser.parse_args()
    allowed = sorted(os.sched_getaffinity(0))
    for program in arguments.programs:
        rig = Rig(arguments.work, program, None, arguments.documents, allowed[arguments.cores :] or allowed)
        with rig.scratch() as folder:
            figures = measure(
                rig, folder / "data", allowed[: arguments.cores], arguments.starts, arguments.restart_limit
            )
        print(program, *(f"{name} {value:.4g}" for name, value in figures.items()), sep="; ", flush=True)


if __name__ == "__main__":
    main()
