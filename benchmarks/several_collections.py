"""The CPU of one search of many uneven matters, beside that of one collection with the same documents.

    several_collections.py WORK --documents 1000000 --matters 2000

WORK keeps the node's data for the next run. Each search is new, and must have the same scores in both layouts.
"""

import argparse
import json
import os
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import rig

WHOLE, APART = "/v1/collections/whole/search", "/v1/search"
ONE_MATTER = "/v1/collections/apart-m20/search"
MATTERS = {"collections": ["apart-*"]}
SAMPLED = 500
SUM = {"sum": {"text": 1, "vector": 10}}
KINDS = [
    "keywords",
    "keywords, k 1,000",
    "vector",
    "vector, k 1,000",
    "sum",
    "rank fusion",
    "Boolean",
    "facets",
    "related",
]


def load(node: rig.Node, options: argparse.Namespace) -> None:
    corpus = f"--day --documents {options.documents} --matters {options.matters} --dimensions {options.dimensions}"
    for layout in ("--collection whole --shards 4", "--collection apart --shards 1 --apart"):
        flags = f"bench --url {node.url} {corpus} --shape embedding --replicas 1 {layout} --load-only 0/1"
        rig.output([options.lab, *flags.split()])
    node.settle()


def searches(kind: str, sample: list[dict[str, Any]]) -> Iterator[dict[str, Any]]:
    """Words are drawn from a document, so that common ones come often. Vectors lie between two documents'."""
    while True:
        one, other = random.sample(sample, 2)
        words = random.sample([it for it in one["text"].split() if it.isalpha()], 3)
        text, vector = (
            {"text": " ".join(words)},
            {"vector": [a + b for a, b in zip(one["vector"], other["vector"], strict=True)]},
        )
        boolean: dict[str, Any] = {"filter": {"match": " AND ".join(words)}, "count": True}
        ranked: dict[str, dict[str, Any]] = {
            "keywords": text,
            "vector": vector,
            "sum": text | vector | {"fusion": SUM},
            "rank fusion": text | vector,
        }
        listed: dict[str, dict[str, Any]] = {
            "Boolean": boolean,
            "facets": boolean | {"facets": {"custodian": {"top": 10}}},
            "related": boolean | {"filter": {"related": {"by": "family", "to": boolean["filter"]}}},
        }
        yield (ranked | listed)[kind.split(",")[0]] | {"k": 1000 if "," in kind else 10}


def measure(node: rig.Node, path: str, bodies: list[dict[str, Any]], clients: int) -> tuple[float, list[Any]]:
    """Returns the node's milliseconds for each search, and what must not depend on the layout."""
    # This is the id of the process's clock of CPU time, which is finer than /proc's.
    clock = ~node.pid << 3 | 2
    before = time.clock_gettime(clock)
    with ThreadPoolExecutor(clients) as pool:
        replies = list(pool.map(lambda body: node.ask(path, body | MATTERS if path == APART else body), bodies))
    spent = time.clock_gettime(clock) - before
    answers = map(json.loads, replies)
    return 1e3 * spent / len(bodies), [
        ([hit["score_bits"] for hit in it["hits"]], it.get("count"), it.get("facets")) for it in answers
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("--program", type=Path, default=rig.ROOT / "target/release/tideline")
    parser.add_argument("--lab", type=Path, default=rig.ROOT / "target/release/tideline-lab")
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--matters", type=int, default=2000)
    parser.add_argument("--dimensions", type=int, default=768)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--searches", type=int, default=100)
    parser.add_argument("--clients", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cores", type=int, nargs="+", default=sorted(os.sched_getaffinity(0))[:4])
    options = parser.parse_args()
    tools, folder = rig.Rig(options.work, options.program, None, 0, []), options.work / str(options.documents)
    if not folder.exists():
        with tools.serve(folder, sorted(os.sched_getaffinity(0))) as node:
            load(node, options)
    with tools.serve(folder, options.cores) as node:
        listing = {"sort": {"sample": str(time.time())}, "k": SAMPLED, "include": ["text", "vector"]}
        sample = [it for it in json.loads(node.ask(WHOLE, listing))["hits"] if "vector" in it and len(it["text"]) > 200]
        for kind in options.kinds:
            stream, rounds = searches(kind, sample), []
            for _ in range(1 + options.rounds):
                bodies = [next(stream) for _ in range(options.searches)]
                (whole, expected), (apart, found) = (
                    measure(node, it, bodies, options.clients) for it in (WHOLE, APART)
                )
                # The two layouts break ties in different ways, and rank fusion turns that into scores.
                assert found == expected or kind == "rank fusion"
                alone = measure(node, ONE_MATTER, bodies, options.clients)[0]
                rounds.append(f"{whole:.2f} and {apart:.2f} ({apart / whole:.1f}x), {alone:.3f} in one matter")
            print(f"{kind}, ms:", "; ".join(rounds[1:]), flush=True)


if __name__ == "__main__":
    main()
