"""The measurements. Each takes the rig and its own cores, and yields (name, figure).

Names end in their unit. `targets.py` turns figures into ratios.
"""

import json
import os
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from harness import inputs
from harness.page_cache import vectors_kept_out
from harness.rig import ROOT, Node, clone, output, pinned

# What the vector scan's ceiling is stated for, twice over, so that a pass is seldom short of searches.
SEARCHES_AT_ONCE = 96
# The share of a node's capacity that searches take while it loads.
SEARCH_LOAD = 0.4


def vectors(rig, cores):
    """FAISS, the ceiling and Tideline, in turn on one core."""
    yield "ceiling_ms", rig.documents * 1e3 / rig.probe("ceiling", cores=cores)["pairs_per_second"]
    folder = inputs.vectors(rig)
    rival = faiss([folder / "documents", folder / "queries"], cores, depths=(10, 10_000))
    print(rival["about"], file=sys.stderr)
    yield from {f"faiss/{case}_ms": rival[case] for case in ("alone", "10", "10000")}.items()
    with rig.node(inputs.plain(rig), cores) as node:
        yield "alone_ms", node.search("vector")["p50_ms"]
        for k in (10, 10_000):
            figures = node.search("vector", k, SEARCHES_AT_ONCE, seconds=9)
            yield f"{k}_ms", figures["wall_ms"]
            yield f"{k}/p99_ms", figures["p99_ms"]


def faiss(files, cores, depths):
    # A machine's defaults, or OpenBLAS's own guess on a new processor, can halve its speed.
    env = {name: value for name, value in os.environ.items() if not name.startswith("OPENBLAS_")}
    if "avx512f" in Path("/proc/cpuinfo").read_text():
        env["OPENBLAS_CORETYPE"] = "SkylakeX"
    script = ROOT / "benchmarks/faiss_flat.py"
    return json.loads(output(pinned(cores, sys.executable, script, *files, *depths), env=env))


def alone(rig, cores):
    """One vector search at a time, with idle cores to use."""
    for count in (1, len(cores)):
        with rig.node(inputs.plain(rig), cores[:count]) as node:
            figures = node.search("vector")
            yield f"{count}_ms", figures["p50_ms"]
    yield "busy_cores", figures["cpu_ms"] / figures["wall_ms"]


def text(rig, cores):
    index = inputs.tantivy(rig)
    with rig.scratch() as folder:
        clone(next((inputs.plain(rig) / "shards").iterdir()), folder / "shard")
        for case, (ours, theirs) in rig.probe("text", folder / "shard", index, cores=cores).items():
            yield f"{case}_ms", ours
            yield f"tantivy/{case}_ms", theirs


def filters(rig, cores):
    with rig.node(inputs.plain(rig), cores) as node:
        for at_once in (1, 48):
            for name in (None, "matter", "dates"):
                yield f"{name or 'all'}/{at_once}_ms", node.search("vector", at_once=at_once, filter=name)["cpu_ms"]


def hybrid(rig, cores):
    """The three kinds are given the same texts and vectors."""
    with rig.node(inputs.plain(rig), cores) as node:
        for at_once in (1, 48):
            for kind in ("text", "vector", "sum"):
                yield f"{kind}/{at_once}_ms", node.search(kind, at_once=at_once)["cpu_ms"]


def hard(rig, cores):
    yield from costs(rig, cores, "plain", inputs.plain(rig))
    yield from costs(rig, cores, "hard", inputs.hard(rig), shape="hard")


def rewritten(rig, cores):
    yield from costs(rig, cores, "fresh", inputs.plain(rig))
    yield from costs(rig, cores, "rewritten", inputs.rewritten(rig))


def costs(rig, cores, name, corpus, shape="plain"):
    with rig.node(corpus, cores, shape) as node:
        for kind in ("text", "vector", None):
            yield f"{name}/{kind or 'mix'}_ms", node.search(kind, at_once=48, seconds=6)["cpu_ms"]


def loading(rig, cores):
    """Three nodes, each with a replica. The time runs until their merges have ended."""
    documents = rig.documents // 2
    with rig.scratch() as folder, rig.running(cores, "cluster", "up", "--data", folder / "data") as cluster:
        lines = [cluster.stdout.readline().split() for _ in range(4)][1:]
        nodes = [Node(rig, url, int(pid), folder) for _, url, _, pid in lines]
        start, urls = time.monotonic(), ",".join(node.url for node in nodes)
        output(rig.bench_command(urls, "--replicas", 3, "--load-only", "0/1", documents=documents))
        with ThreadPoolExecutor() as pool:
            seconds = max(pool.map(Node.wait_for_merges, nodes)) - start
        yield "wall_us", seconds * len(cores) * 1e6 / (documents * len(nodes))
        yield "cpu_us", sum(node.cpu_seconds() for node in nodes) * 1e6 / (documents * len(nodes))


def meanwhile(rig, cores):
    """The default mix at a steady rate, without and with a load into the same collection."""
    with rig.node(inputs.plain(rig), cores) as node:
        rate = SEARCH_LOAD * 1e3 / node.search(at_once=4 * len(cores))["wall_ms"]
        options = ["--skip-load", "--rate", rate, "--seconds", 20, "--checks", 0, "--class-ms", 0]

        def p99_ms():
            report = subprocess.run(rig.bench_command(node.url, *options), stdout=subprocess.PIPE, text=True).stdout
            print(re.search(r"^offered.*", report, re.M)[0], file=sys.stderr)
            return float(re.search(r"^offered .* p99 +([\d.]+|) ", report, re.M)[1] or "inf")

        yield "searches_per_second", rate
        yield "quiet/p99_ms", p99_ms()
        with subprocess.Popen(
            rig.bench_command(node.url, "--load-only", "1/2", documents=20 * rig.documents), stderr=subprocess.DEVNULL
        ) as load:
            time.sleep(2)
            before, start = node.documents(), time.monotonic()
            figure = p99_ms()
            load.terminate()
        yield "loading/p99_ms", figure
        yield "loaded_per_second", (node.documents() - before) / (time.monotonic() - start)


def size(rig, cores):
    """Memory is taken after a restart and some of the default mix, and was taken once after the load."""
    corpus = inputs.plain(rig)
    with rig.node(corpus, cores) as node:
        yield "started/memory_bytes", node.memory_bytes() / rig.documents
        node.search(at_once=16)
        yield "memory_bytes", node.memory_bytes() / rig.documents
    yield "loaded/memory_bytes", int((corpus / inputs.MEMORY_AFTER_LOADING).read_text()) / rig.documents
    yield "disk_bytes", sum(path.stat().st_size for path in corpus.rglob("*")) / rig.documents
    yield "raw_bytes", rig.probe("raw-bytes")["bytes"] / rig.documents


def mix(rig, cores):
    """`tideline bench` as it comes, with its three nodes and its own load on these cores."""
    assert rig.baseline, "this row needs --baseline"
    for name, program in (("baseline", rig.baseline), ("now", rig.program)):
        with rig.scratch() as folder:
            report = output(pinned(cores, program, "bench", "--data", folder / "data", "--class-ms", 0))
        yield f"{name}_per_core", float(re.search(r"([\d.]+) searches/s per core", report)[1])


def scale(rig, cores):
    """One shard grows to five times the usual size. Its f32 vectors are read from the disk."""
    for documents, corpus in inputs.growing(rig).items():
        with rig.node(corpus, cores) as node:
            node.wait_for_merges()
            with vectors_kept_out(node) as cached_shares:
                for kind in ("vector", "text", None):
                    figures = node.search(kind, at_once=SEARCHES_AT_ONCE)
                    yield f"{kind or 'mix'}/{documents}_ms", figures["cpu_ms"]
                    yield f"p99/{kind or 'mix'}/{documents}_ms", figures["p99_ms"]
            yield f"cached/{documents}_share", statistics.mean(cached_shares)
            yield f"memory/{documents}_bytes", node.memory_bytes() / documents


class Row(NamedTuple):
    measure: Callable
    cores: int
    # Made before any row runs, since that takes every core.
    inputs: tuple = (inputs.plain,)


ROWS = {
    "vectors": Row(vectors, 1, (inputs.plain, inputs.vectors)),
    "loading": Row(loading, 3, ()),
    "meanwhile": Row(meanwhile, 4),
    "text": Row(text, 1, (inputs.plain, inputs.tantivy)),
    "hard": Row(hard, 1, (inputs.plain, inputs.hard)),
    "rewritten": Row(rewritten, 1, (inputs.rewritten,)),
    "filters": Row(filters, 1),
    "hybrid": Row(hybrid, 1),
    "size": Row(size, 1),
    "alone": Row(alone, 4),
    "mix": Row(mix, 8, ()),
    "scale": Row(scale, 4, (inputs.growing,)),
}
