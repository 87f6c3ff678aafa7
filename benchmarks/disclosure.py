#!/usr/bin/env python3
"""What `verify` and `disclose` take, and what the scopes' hash chains add to a write, on one node with one replica.

    benchmarks/disclosure.py [--baseline PROGRAM] [--documents N] verify|writes

The baseline is a program without those chains. Every verdict is checked. The corpus is that of `tideline bench`, whose
batches mix all matters, which is the worst case for the chains.
"""

import argparse
import json
import os
import random
import resource
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.rig import ROOT, Node, Rig, output

TURNS = 3
SMALL_WRITES = 4000
Json = dict[str, Any]


def post(node: Node, route: str, body: Json) -> Json:
    return dict(json.loads(node.ask(f"/v1/collections/bench/{route}", body)))


def load(options: argparse.Namespace, node: Node) -> None:
    flags = ["--url", node.url, "--documents", str(options.documents), "--load-only", "0/1"]
    output([options.lab, "bench", *flags], stderr=subprocess.DEVNULL)


def timed(*command: object, code: int = 0) -> tuple[float, float]:
    """The seconds that a command takes, and its seconds of CPU."""
    before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert done.returncode == code, done.stderr
    return time.monotonic() - began, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(before[:2])


def size(folder: Path) -> int:
    return sum(file.stat().st_size for file in folder.rglob("*") if file.is_file())


def save_receipts(node: Node, folder: Path) -> dict[str, Path]:
    """Files of receipts, by what they hold. The queries are made from documents of the corpus."""
    hits = post(node, "search", {"k": 100, "include": ["text", "vector"]})["hits"]
    texts = [{"text": " ".join(hit["text"].split()[:3])} for hit in hits]
    vectors = [{"vector": hit["vector"]} for hit in hits]
    phrases = [{"filter": {"match": f'"{it["text"]}"'}, "count": True} for it in texts]
    mixed = [[texts[n], vectors[n], texts[n] | vectors[n], phrases[n]][n % 4] for n in range(100)]
    answer = post(node, "search", {"count": True, "facets": {"matter": {"top": 100}}})
    matter = min(answer["facets"]["matter"], key=lambda bucket: abs(bucket["count"] - answer["count"] / 100))
    print(f"The matter has {matter['count']} of {answer['count']} documents.")
    kinds = {"1 text": texts[:1], "100 texts": texts, "100 vectors": vectors, "100 mixed": mixed}
    kinds["1 matter"] = [texts[0] | {"scope": matter["value"]}]
    for name, requests in kinds.items():
        (folder / name).write_text("\n".join(json.dumps(post(node, "search", it)["receipt"]) for it in requests))
    return {name: folder / name for name in kinds}


def show(name: str, runs: list[tuple[float, float]]) -> None:
    walls, cpus = (" ".join(f"{it:.3f}" for it in sorted(column)) for column in zip(*runs, strict=True))
    print(f"{name:<28} seconds {walls}   of CPU {cpus}", flush=True)


def measure_verify(options: argparse.Namespace, rig: Rig, node: Node, folder: Path) -> None:
    load(options, node)
    node.wait_for_merges()
    files, archive, package = save_receipts(node, folder), folder / "archive", folder / "package"
    show("backup", [timed(rig.program, "backup", "bench", "--archive", archive, "--url", node.url)])
    is_baseline = rig.program == options.baseline
    for name in ["1 text"] if is_baseline else files:
        verify = [rig.program, "verify", files[name], "--archive", archive]
        show(f"verify {name}", [timed(*verify, code=options.baseline_code if is_baseline else 3) for _ in range(TURNS)])
    if is_baseline:
        return

    def disclose() -> tuple[float, float]:
        shutil.rmtree(package, ignore_errors=True)
        return timed(rig.program, "disclose", files["1 matter"], "-o", package, "--accept", "--url", node.url)

    show("disclose", [disclose() for _ in range(TURNS)])
    show("verify the package", [timed(rig.program, "verify", package, code=3) for _ in range(TURNS)])
    print(f"The package has {size(package) / size(archive):.2%} of the archive's {size(archive)} bytes.")


def measure_writes(options: argparse.Namespace, rig: Rig, node: Node, folder: Path) -> None:
    def microseconds(count: int, work: Callable[[], object]) -> str:
        before = node.cpu_seconds()
        work()
        node.documents()
        node.wait_for_merges()
        return f"{(node.cpu_seconds() - before) / count * 1e6:.1f}"

    def tag_all() -> None:
        for tag in "abcde":
            post(node, "patch", {"filter": {"exists": "matter"}, "set": {"marked": tag}})

    def write_one(number: int) -> None:
        hit = random.choice(hits)
        document = {"id": f"small{number}"} | {part: hit[part] for part in ("text", "vector", "attributes")}
        post(node, "write", {"upsert": [document]})

    bulk = microseconds(options.documents, lambda: load(options, node))
    hits = post(node, "search", {"k": 200, "include": ["text", "vector", "attributes"]})["hits"]
    output([rig.program, "collection", "add-attributes", "bench", "marked:keyword", "--url", node.url])
    patch = microseconds(5 * options.documents, tag_all)
    with ThreadPoolExecutor(8) as pool:
        small = microseconds(SMALL_WRITES, lambda: list(pool.map(write_one, range(SMALL_WRITES))))
    print(f"µs of CPU for a document: loaded {bulk}, patched by a filter {patch}, written alone {small}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("row", choices=["verify", "writes"])
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--lab", type=Path, default=ROOT / "target/release/tideline-lab", help="loads the corpus")
    parser.add_argument("--baseline", type=Path)
    parser.add_argument("--baseline-code", type=int, default=0, help="the exit code of its verify without --signers")
    parser.add_argument("--documents", type=int, default=200_000)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    measure, turns = (measure_verify, 1) if options.row == "verify" else (measure_writes, TURNS)
    for program in filter(None, [options.baseline, options.program] * turns):
        with tempfile.TemporaryDirectory() as work:
            rig = Rig(Path(work), program, None, options.documents, cores)
            print(program, flush=True)
            with rig.serve(Path(work) / "data", cores) as node:
                measure(options, rig, node, Path(work))


if __name__ == "__main__":
    main()
