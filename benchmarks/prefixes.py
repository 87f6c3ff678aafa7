#!/usr/bin/env python3
"""Times vector searches through HTTP on corpora that a scan by prefixes helps with, and on some that it can't.

    benchmarks/prefixes.py load    --program PROGRAM --work FOLDER [--real FOLDER] [CORPUS...]
    benchmarks/prefixes.py measure --program PROGRAM --work FOLDER [--real FOLDER] [CORPUS...]
    benchmarks/prefixes.py faiss   --work FOLDER [--real FOLDER] [CORPUS...]

Each corpus is one shard, on a node of its own with one core, and they are measured side by side. The clients are this
checkout's release builds of the program and the probe, so PROGRAM may be an older release: give each its own work
folder. --real is what embeddings/make.py filled. Figures are milliseconds of the node's CPU for a search, and for a
search that is alone its median latency.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from harness import rows
from harness.rig import ROOT, Rig, output

CLIENT = ROOT / "target/release/tideline"
DIMENSIONS = 768
CLIENT_CORES = 12
SECONDS = 2
# A kind of search, its k, how many are in flight, and a filter.
SEARCHES = {
    "10": ("vector", 10, 96, None),
    "alone": ("vector", 10, 1, None),
    "1000": ("vector", 1000, 96, None),
    "10000": ("vector", 10_000, 96, None),
    "sum": ("sum", 10, 96, None),
    "mix": (None, 10, 96, None),
    "matter": ("vector", 10, 48, "matter"),
    "dates": ("vector", 10, 48, "dates"),
    "dates-alone": ("vector", 10, 1, "dates"),
}


class Corpus(NamedTuple):
    shape: str
    documents: int
    searches: tuple
    # Whether its vectors come from files, in place of the shape's own.
    has_files: bool = False


CORPORA = {
    "million": Corpus("embedding", 1_000_000, tuple(SEARCHES)),
    "real": Corpus("embedding", 200_000, ("10", "alone", "1000", "10000", "matter", "dates"), has_files=True),
    "gaussian": Corpus("plain", 300_000, ("10", "alone", "dates"), has_files=True),
    "duplicates": Corpus("embedding", 300_000, ("10", "alone", "1000"), has_files=True),
    "hard": Corpus("hard", 300_000, ("10", "alone", "1000", "mix", "matter", "dates")),
    "plain": Corpus("plain", 200_000, ("10", "alone", "1000", "sum", "mix", "matter", "dates")),
    "small": Corpus("embedding", 100_000, ("10", "alone", "mix", "matter")),
}


def vector_files(name, arguments):
    """Those of the documents and of the queries."""
    if name == "real":
        return arguments.real / "documents.f32", arguments.real / "texts.f32"
    return arguments.work / f"{name}-documents.f32", arguments.work / f"{name}-queries.f32"


def write_gaussian(arguments):
    dice = np.random.default_rng(0)
    for path, count in zip(vector_files("gaussian", arguments), (CORPORA["gaussian"].documents, 1024), strict=True):
        dice.standard_normal((count, DIMENSIONS), np.float32).tofile(path)


def write_duplicates(arguments: argparse.Namespace) -> None:
    """A hundred copies each of vectors whose dimensions weaken about as an embedding's do."""
    dice = np.random.default_rng(0)
    spectrum = 1 / (20 + np.arange(DIMENSIONS, dtype=np.float32))
    documents, queries = vector_files("duplicates", arguments)
    distinct = dice.standard_normal((CORPORA["duplicates"].documents // 100, DIMENSIONS), np.float32) * spectrum
    dice.permutation(distinct.repeat(100, axis=0)).tofile(documents)
    (dice.standard_normal((1024, DIMENSIONS), np.float32) * spectrum).tofile(queries)


def load(name, rig, _core, arguments):
    corpus = CORPORA[name]
    if name == "gaussian":
        write_gaussian(arguments)
    if name == "duplicates":
        write_duplicates(arguments)
    with rig.serve(rig.work / name, sorted(os.sched_getaffinity(0))) as node:
        start = time.monotonic()
        if corpus.has_files:
            rig.probe("load", node.url, vector_files(name, arguments)[0], shape=corpus.shape)
        else:
            options = ["--documents", rig.documents, "--shape", corpus.shape, "--shards", 1, "--load-only", "0/1"]
            output([CLIENT, "bench", "--url", node.url, *map(str, options)])
        yield "loaded_s", time.monotonic() - start
        yield "merged_s", node.wait_for_merges() - start
        node.settle()
        yield "cpu_us", node.cpu_seconds() * 1e6 / rig.documents
        yield "memory_bytes", node.memory_bytes() / rig.documents


def measure(name, rig, core, arguments):
    corpus = CORPORA[name]
    queries = vector_files(name, arguments)[1] if corpus.has_files else None
    with rig.serve(rig.work / name, [core], corpus.shape) as node:
        # A node with spare memory brings in the planes that searches have missed.
        node.search("vector", 100, 8, SECONDS, queries=queries)
        node.wait_for_merges()
        for label in corpus.searches:
            kind, k, at_once, narrowing = SEARCHES[label]
            figures = node.search(kind, k, at_once, SECONDS, narrowing, queries=queries)
            yield label, figures["p50_ms" if at_once == 1 else "cpu_ms"]


def faiss(name, rig, core, arguments):
    files = vector_files(name, arguments)
    if not files[0].exists():
        rig.probe("vectors", *files, shape=CORPORA[name].shape)
    figures = rows.faiss(files, [core], depths=(10, 1000, 10_000))
    yield from ((label, figures[label]) for label in ("10", "alone", "1000", "10000"))


def main():
    steps = {step.__name__: step for step in (load, measure, faiss)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=steps)
    parser.add_argument("corpora", nargs="*", help=f"of {', '.join(CORPORA)}; by default all")
    parser.add_argument("--program", type=Path, default=CLIENT)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--real", type=Path)
    parser.add_argument("--core", type=int, help="measure on this core alone, one corpus after another")
    arguments = parser.parse_intermixed_args()
    names = arguments.corpora or [name for name in CORPORA if name != "real" or arguments.real]
    arguments.work.mkdir(parents=True, exist_ok=True)
    cores = sorted(os.sched_getaffinity(0))
    # Far apart, since neighbouring numbers may be two threads of one core.
    stride = max(1, (len(cores) - CLIENT_CORES) // len(names))

    def run(place, name):
        rig = Rig(arguments.work, arguments.program, None, CORPORA[name].documents, cores[-CLIENT_CORES:])
        core = cores[place * stride % len(cores)] if arguments.core is None else arguments.core
        figures = steps[arguments.step](name, rig, core, arguments)
        return {label: float(f"{figure:.4g}") for label, figure in figures}

    with ThreadPoolExecutor(len(names) if arguments.core is None else 1) as pool:
        print(json.dumps(dict(zip(names, pool.map(run, range(len(names)), names), strict=True))))


if __name__ == "__main__":
    main()
