#!/usr/bin/env python3
"""What passages, `similar`, `collapse` and batches cost beside plain searches, on real embeddings.

    benchmarks/passages.py EMBEDDINGS DATA [--program FILE] [--baseline FILE]

EMBEDDINGS is the folder that `embeddings/make.py` writes. The first run loads them into DATA twice: one vector a
document, and seven. Each kind of search is timed in turn, alone and on a saturated node, and checked against NumPy.
"""

import argparse
import asyncio
import base64
import contextlib
import itertools
import json
import os
import statistics
import time
import urllib.request
from pathlib import Path
from typing import Any

import numpy as np

from harness.rig import ROOT, Node, Rig

DIMENSIONS, PASSAGES, WRITE_ROWS, BATCH, AT_ONCE, TURNS = 768, 7, 4000, 500, 256, 3
CORES, SECONDS = 3, 1.2
#: So many documents pass a narrow `similar`, and a wide one.
FEW, MANY = 20, 20_000

Json = dict[str, Any]
Figures = dict[tuple[str, str], tuple[float, float]]


def packed(vector: np.ndarray) -> str:
    return base64.b64encode(vector.tobytes()).decode()


def thread(row: np.ndarray) -> str:
    """Similar vectors tend to share one, as the mails of a thread do."""
    return "".join("+" if component > 0 else "-" for component in row[:12])


def document(rows: np.ndarray, number: int, length: int) -> Json:
    own = rows[number * length : (number + 1) * length]
    passages = [{"start": 0, "end": 0, "vector": packed(row)} for row in own]
    content = {"passages": passages} if length > 1 else {"vector": packed(own[0])}
    text = " ".join(f"w{word}" for word in np.argsort(-own[0])[:20])
    return {"id": f"{number:07}", "text": text, "attributes": {"thread": thread(own[0])}, **content}


def load(node: Node, rows: np.ndarray, length: int) -> None:
    settings = {"dimensions": DIMENSIONS, "metric": "dot", "shards": 1, "attributes": {"thread": "keyword"}}
    request = urllib.request.Request(f"{node.url}/v1/collections/bench", json.dumps(settings).encode(), method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
    numbers, step = range(len(rows) // length), WRITE_ROWS // length
    for first in numbers[::step]:
        documents = [document(rows, number, length) for number in numbers[first : first + step]]
        node.ask("/v1/collections/bench/write", {"upsert": documents})
    node.settle()


def searches(query: np.ndarray, scores: np.ndarray, threads: np.ndarray) -> dict[str, tuple[Json, Any]]:
    """Each kind's request, and its count or the scores of its hits."""
    order, vector = np.argsort(-scores), {"vector": packed(query)}
    ranked, text = scores[order], {"text": " ".join(f"w{word}" for word in np.argsort(-query)[:3])}
    kinds: dict[str, tuple[dict[str, Any], Any]] = {
        "top 10": (vector, ranked[:10]),
        "top 1,000": (vector | {"k": 1000}, ranked[:1000]),
        "words": (text, None),
    }
    firsts = np.sort(np.unique(threads[order[:1000]], return_index=True)[1])[:10]
    kinds["top 10 with the passage"] = vector | {"include": ["passage"]}, ranked[:10]
    kinds["collapsed top 10"] = vector | {"collapse": {"by": "thread"}}, ranked[firsts]
    kinds["collapsed words"] = text | {"collapse": {"by": "thread"}}, None
    for count in (FEW, MANY):
        # NumPy rounds differently, so the bound lies in a gap between two scores.
        passing = count + int(np.argmax(-np.diff(ranked[count - 1 :]) > 2e-6))
        similar = vector | {"gte": float(ranked[passing - 1 : passing + 1].mean())}
        kinds[f"count of {count:,} similar"] = {"filter": {"similar": similar}, "count": True}, passing
    return kinds


def check(answer: Json, expected: Any) -> None:
    if isinstance(expected, int):
        assert answer["count"] == expected
    elif expected is not None:
        assert np.allclose([hit["score"] for hit in answer["hits"]], expected, rtol=0, atol=1e-5)


async def keep_asking(url: str, bodies: list[bytes], connections: int) -> int:
    """Returns how many searches were answered. A client library would be slower than the node."""
    host, port = url.removeprefix("http://").split(":")
    head = b"POST /v1/collections/bench/search HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
    requests, end = itertools.cycle([head % len(body) + body for body in bodies]), time.monotonic() + SECONDS

    async def client() -> int:
        (reader, writer), answered = await asyncio.open_connection(host, port), 0
        while time.monotonic() < end:
            writer.write(next(requests))
            reply = await reader.readuntil(b"\r\n\r\n")
            body = await reader.readexactly(int(reply.partition(b"content-length: ")[2].split()[0]))
            assert reply.startswith(b"HTTP/1.1 200"), body
            answered += 1
        writer.close()
        return answered

    return sum(await asyncio.gather(*(client() for _ in range(connections))))


def time_searches(node: Node, requests: list[Json]) -> tuple[float, float]:
    """The milliseconds that a lone search takes, and those of CPU for one on a saturated node."""
    bodies = [json.dumps(request).encode() for request in requests]
    alone = SECONDS / asyncio.run(keep_asking(node.url, bodies, 1))
    before = node.cpu_seconds()
    answered = asyncio.run(keep_asking(node.url, bodies, AT_ONCE))
    return 1e3 * alone, 1e3 * (node.cpu_seconds() - before) / answered


def time_batches(node: Node, cases: list[tuple[Json, Any]]) -> tuple[float, float]:
    """The milliseconds of waiting and of CPU for each search of a batch."""
    batch, answered = {"searches": [request for request, _ in cases]}, 0
    began, before = time.monotonic(), node.cpu_seconds()
    while time.monotonic() < began + SECONDS:
        reply = node.ask("/v1/collections/bench/searches", batch)
        answered += len(cases)
    figures = 1e3 * (time.monotonic() - began) / answered, 1e3 * (node.cpu_seconds() - before) / answered
    for answer, (_, expected) in zip(json.loads(reply)["answers"], cases, strict=True):
        check(answer, expected)
    return figures


def measure(label: str, node: Node, cases: list[dict[str, tuple[Json, Any]]], kinds: list[str]) -> Figures:
    """One turn of one node."""
    for request, expected in (case[kind] for case in cases[::50] for kind in kinds if kind in case):
        check(json.loads(node.ask("/v1/collections/bench/search", request)), expected)
    return {
        (kind, label): time_batches(node, [case["top 10"] for case in cases])
        if kind == "top 10 in a batch"
        else time_searches(node, [case[kind][0] for case in cases])
        for kind in kinds
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("embeddings", type=Path)
    parser.add_argument("data", type=Path)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--baseline", type=Path, help="an earlier program, to compare plain searches with")
    options = parser.parse_args()
    rows, queries = (
        np.fromfile(options.embeddings / name, np.float32).reshape(-1, DIMENSIONS)
        for name in ("documents.f32", "texts.f32")
    )
    rows = rows[: len(rows) // PASSAGES * PASSAGES]
    scores, cores, cases = queries[:BATCH] @ rows.T, sorted(os.sched_getaffinity(0))[:CORES], {}
    for length in (1, PASSAGES):
        threads = np.array([thread(row) for row in rows[::length]])
        best = (row.reshape(-1, length).max(axis=1) for row in scores)
        cases[length] = [searches(*pair, threads) for pair in zip(queries[:BATCH], best, strict=True)]
    setups = [
        ("plain", options.program, 1, [*cases[1][0], "top 10 in a batch"]),
        ("passages", options.program, PASSAGES, ["top 10", "top 1,000", "top 10 with the passage"]),
        ("baseline", options.baseline, 1, ["top 10", "top 1,000"]),
    ]
    with contextlib.ExitStack() as stack:
        rivals = []
        for label, program, length, kinds in (setup for setup in setups if setup[1]):
            rig, folder = Rig(options.data, program, None, len(rows), []), options.data / label
            if not folder.exists():
                with rig.serve(folder, cores) as node:
                    load(node, rows, length)
            node = stack.enter_context(rig.serve(folder, cores))
            node.wait_for_merges()
            rivals.append((label, node, cases[length], kinds))
        turns = [{key: it for rival in rivals for key, it in measure(*rival).items()} for _ in range(TURNS)]
        for kind, label in sorted(turns[0]):
            runs = zip(*(turn[kind, label] for turn in turns), strict=True)
            alone, cpu = (f"{statistics.median(it):.3f} (worst {max(it):.3f})" for it in runs)
            print(f"{kind:26}{label:10}ms alone {alone}   ms of CPU {cpu}", flush=True)
        for label, node, *_ in rivals:
            print(f"memory, {label}: {node.memory_bytes() / 1e6:.0f} MB", flush=True)


if __name__ == "__main__":
    main()
