#!/usr/bin/env python3
"""Measures one shard beside FAISS and tantivy, and prints each figure and how it stands to its target.

    pip install -r benchmarks/requirements.txt
    benchmarks/run.py text size                   some rows
    benchmarks/run.py --runs 3 --save             all the usual rows, into benchmarks/results/

Needs Linux. A million documents take about 30 GB in the work folder, which later runs use again:
remove it after a change to the format.
"""

import argparse
import json
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import report
from harness.rig import ROOT, Rig, build
from harness.rows import ROWS

SLOW_ROWS = ("mix", "scale")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", help=f"of {', '.join(ROWS)}; by default all but {' and '.join(SLOW_ROWS)}")
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--runs", type=int, default=1, help="0 only builds, and makes the corpora")
    parser.add_argument("--work", type=Path, default=ROOT / "target/benchmarks")
    parser.add_argument("--program", type=Path, help="in place of a fresh build of this checkout")
    parser.add_argument("--baseline", type=Path, help="the program that the row `mix` compares with")
    parser.add_argument("--side-by-side", action="store_true", help="rows at once, each on its own cores")
    parser.add_argument("--save", action="store_true", help="replace these rows' results, plots and table")
    return parser.parse_args()


class Cores:
    """Lends cores to one row at a time each."""

    def __init__(self, cores):
        self.free, self.count, self.returned = list(cores), len(cores), threading.Condition()

    def run(self, wanted, work):
        wanted = min(wanted, self.count)
        with self.returned:
            self.returned.wait_for(lambda: len(self.free) >= wanted)
            taken, self.free = self.free[:wanted], self.free[wanted:]
        try:
            return work(taken)
        finally:
            with self.returned:
                self.free = sorted(self.free + taken)
                self.returned.notify_all()


def main():
    arguments = parse_arguments()
    names = arguments.rows or [name for name in ROWS if name not in SLOW_ROWS]
    if not arguments.program:
        build()
    arguments.work.mkdir(parents=True, exist_ok=True)
    everywhere = sorted(os.sched_getaffinity(0))
    split = max(1, len(everywhere) * 3 // 4)
    program = arguments.program or ROOT / "target/release/tideline"
    rig = Rig(
        arguments.work.resolve(), program, arguments.baseline, arguments.documents, everywhere[split:] or everywhere
    )
    cores, results = Cores(everywhere[:split]), {name: {} for name in names}
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda make: make(rig), {make for name in names for make in ROWS[name].inputs}))

    failures = []

    def measure(name):
        row = ROWS[name]
        try:
            figures = cores.run(row.cores, lambda taken: list(row.measure(rig, taken)))
        except Exception as error:
            return failures.append(f"{name} failed: {error!r}")
        for key, figure in figures:
            results[name].setdefault(key, []).append(float(f"{figure:.4g}"))

    for _ in range(arguments.runs):
        with ThreadPoolExecutor(len(names) if arguments.side_by_side else 1) as pool:
            list(pool.map(measure, names))
    print(json.dumps(results))
    print(report.table({report.this_machine(): results}))
    if arguments.save:
        report.save(report.this_machine(), {name: figures for name, figures in results.items() if figures})
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    main()
