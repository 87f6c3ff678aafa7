#!/usr/bin/env python3
"""What a user waits for through each interface: HTTP, Python, the command line and the console.

    PYTHONPATH=python benchmarks/clients.py EMBEDDINGS TEXTS WORK PART... [--rows N] [--program FILE]

EMBEDDINGS is the folder that `embeddings/make.py` writes, and TEXTS the file that `real_text.py` does. The node and
the clients share the cores that this script may use. It needs the packages of `tests/requirements.txt`.
"""

import argparse
import asyncio
import base64
import itertools
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import aiohttp
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import tideline
from playwright.sync_api import Page, sync_playwright

from harness.rig import ROOT, Node, Rig

DIMENSIONS, TURNS, DEEP, BATCH, TASKS, SEARCHES = 768, 3, 10_000, 500, 64, 4000
TEXT_CHARACTERS, LONG_CHARACTERS, LONG_DOCUMENTS = 600, 200_000, 77
#: Resolves to the seconds from a change of the address until the new hits have been painted.
SHOW_IN_CONSOLE = """(address) => new Promise((resolve) => {
    const [began, page] = [performance.now(), document.getElementById("search")];
    const painted = () => setTimeout(() => resolve((performance.now() - began) / 1000));
    new MutationObserver(() => page.ariaBusy || requestAnimationFrame(painted)).observe(page, { attributes: true });
    location.hash = address;
})"""


class Inputs:
    def __init__(self, embeddings: Path, texts: Path, rows: int) -> None:
        self.vectors = np.fromfile(embeddings / "documents.f32", "<f4", rows * DIMENSIONS).reshape(rows, -1)
        self.texts = texts.read_text().split("\n")
        self.records = [
            {"id": f"{number:07}", "text": text[:TEXT_CHARACTERS], "thread": f"t{number // 4}"}
            for number, text in zip(range(rows), itertools.cycle(self.texts))
        ]

    def table(self) -> Any:
        lists = pa.FixedSizeListArray.from_arrays(self.vectors.ravel(), DIMENSIONS)
        return pa.Table.from_pylist(self.records).append_column("vector", lists)


def seconds_for(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def report(name: str, work: Callable[[], object]) -> None:
    print(f"{name:52}", *(f"{1000 * seconds_for(work):9.1f}" for _ in range(TURNS)), "ms", flush=True)


def command(node: Node, *words: object) -> bytes:
    return subprocess.run(
        [node.rig.program, *map(str, words), "--url", node.url], check=True, capture_output=True, cwd=node.folder.parent
    ).stdout


def create(node: Node, name: str = "bench") -> tideline.Collection:
    return tideline.Client(node.url).create_collection(
        name, dimensions=DIMENSIONS, metric="dot", attributes={"thread": "keyword"}
    )


def load(way: str, node: Node, inputs: Inputs) -> None:
    collection, folder = create(node), node.folder.parent
    work: Callable[[], object] = partial(collection.upload, inputs.records, inputs.vectors)
    if way == "npy":
        np.save(folder / "in.npy", inputs.vectors)
        (folder / "in.jsonl").write_text("".join(json.dumps(record) + "\n" for record in inputs.records))
        work = partial(command, node, "import", "bench", "in.jsonl", "--vectors", "in.npy")
    elif way == "parquet":
        pq.write_table(inputs.table(), folder / "in.parquet")
        work = partial(command, node, "import", "bench", "in.parquet")
    elif way == "arrow":
        work = partial(collection.upload, inputs.table())
    print(f"load from {way:8} {seconds_for(work):6.2f} s, of the node's CPU {node.cpu_seconds():6.2f} s", flush=True)
    assert node.documents() == len(inputs.records)
    assert np.array_equal(np.asarray(collection.document(inputs.records[-1]["id"]).vector), inputs.vectors[-1])


def vectors(node: Node, inputs: Inputs) -> None:
    collection = create(node)
    collection.upload(inputs.records, inputs.vectors)
    node.settle()
    found: list[tuple[list[tideline.Hit], np.ndarray]] = []

    def deep() -> None:
        hits = collection.search(vector=inputs.vectors[len(found)], k=DEEP, include=["vector"]).hits
        found.append((hits, np.array([hit.vector for hit in hits])))

    report("the top 10,000 with vectors, into NumPy", deep)
    assert all(np.array_equal(matrix, inputs.vectors[[int(hit.id) for hit in hits]]) for hits, matrix in found)
    for _ in range(TURNS if hasattr(tideline, "AsyncClient") else 0):
        asyncio.run(tasks(node))


async def tasks(node: Node) -> None:
    async with tideline.AsyncClient(node.url) as client, aiohttp.ClientSession() as session:

        async def ours(user: str) -> int:
            return len((await client.as_user(user).collection("bench").search(text="price")).hits)

        async def plain(user: str) -> int:
            url, headers = f"{node.url}/v1/collections/bench/search", {"Tideline-User": user}
            async with session.post(url, json={"text": "price"}, headers=headers) as response:
                return len((await response.json())["hits"])

        async def repeat(search: Any, user: str) -> None:
            for _ in range(SEARCHES // TASKS):
                assert await search(user) == 10

        for name, search in ("AsyncClient", ours), ("plain aiohttp", plain):
            began = time.perf_counter()
            await asyncio.gather(*(repeat(search, f"user {number}") for number in range(TASKS)))
            print(f"{name:14} {SEARCHES // TASKS * TASKS / (time.perf_counter() - began):6.0f} searches a second")


def features(node: Node, inputs: Inputs) -> None:
    """Each document has four passages."""
    collection, folder = create(node), node.folder.parent
    spans = [
        [{"start": 0, "end": 0, "vector": it} for it in four] for four in inputs.vectors.reshape(-1, 4, DIMENSIONS)
    ]
    snapshot = collection.upload(
        [{**record, "passages": it} for record, it in zip(inputs.records, spans, strict=False)]
    )
    node.settle()
    queries = [base64.b64encode(row.tobytes()).decode() for row in inputs.vectors[:BATCH]]
    least = float(np.sort(inputs.vectors @ inputs.vectors[0])[-20])
    close = {"similar": {"vector": queries[0], "gte": least}}
    (folder / "vector.json").write_text(json.dumps(queries[0]))
    kinds: dict[str, tuple[dict[str, Any], list[object], str]] = {
        "passage": ({"vector": queries[0], "include": ["passage"]}, ["--vector=vector.json"], "like=0000000"),
        "similar": ({"filter": close}, ["--filter", json.dumps(close)], f"like=0000000&at_least={least}"),
        "_written": (
            {"filter": {"range": {"_written": {"gt": snapshot - 1}}}},
            ["--new-since", snapshot - 1],
            f"new_since={snapshot - 1}",
        ),
        "collapse": (
            {"text": "price", "collapse": {"by": "thread"}},
            ["price", "--collapse=thread"],
            "q=price&collapse=thread",
        ),
    }
    for name, (body, flags, _) in kinds.items():
        report(f"{name}: HTTP", partial(node.ask, "/v1/collections/bench/search", body | {"count": True}))
        report(
            f"{name}: Python",
            partial(
                collection.search, count=True, **body | ({"vector": inputs.vectors[0]} if "vector" in body else {})
            ),
        )
        report(f"{name}: command line", partial(command, node, "search", "bench", *flags))
    batch = [{"vector": query, "count": True} for query in queries]
    (folder / "batch.jsonl").write_text("\n".join(map(json.dumps, batch)))
    report("batch of 500: HTTP", partial(node.ask, "/v1/collections/bench/searches", {"searches": batch}))
    report(
        "batch of 500: Python",
        partial(collection.search_all, [{"vector": it, "count": True} for it in inputs.vectors[:BATCH]]),
    )
    report("batch of 500: command line", partial(command, node, "search", "bench", "--batch=batch.jsonl", "--json"))
    for flag in "--all-attributes", "--collapse=thread", "--with-vectors":
        report(f"export {flag}", partial(command, node, "export", "bench", flag, "-o", "out.parquet"))
    in_console(node, [f"collection=bench&{address}" for _, _, address in kinds.values()])


def long_documents(node: Node, inputs: Inputs) -> None:
    whole = "\n\n".join(inputs.texts)
    texts = (whole[number * LONG_CHARACTERS :][:LONG_CHARACTERS] for number in range(LONG_DOCUMENTS))
    create(node).upload([{"id": number, "text": text} for number, text in enumerate(texts)])
    in_console(
        node,
        [
            f"collection=bench&q={words}"
            for words in ("the price of software", "lawsuit patent", "%22source code%22 OR escrow*")
        ],
    )


def in_console(node: Node, addresses: list[str]) -> None:
    def show(page: Page, address: str) -> float:
        seconds = page.evaluate(SHOW_IN_CONSOLE, f"search?{address}&turn={time.time()}")
        page.wait_for_selector("#text:not(:empty)")
        page.wait_for_timeout(500)
        return float(seconds)

    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(node.url, wait_until="networkidle")
        for address in addresses:
            times = [f"{1000 * show(page, address):9.1f}" for _ in range(TURNS)]
            print(f"console, {page.locator('.hit').count():2} hits: {address.partition('&')[2]:34}", *times, "ms")


PARTS: dict[str, Callable[[Node, Inputs], None]] = {
    **{way: partial(load, way) for way in ("npy", "parquet", "numpy", "arrow")},
    "vectors": vectors,
    "features": features,
    "long": long_documents,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "embeddings", "texts", "work":
        parser.add_argument(name, type=Path)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    options = parser.parse_args()
    inputs, cores = Inputs(options.embeddings, options.texts, options.rows), sorted(os.sched_getaffinity(0))
    rig = Rig(options.work, options.program.resolve(), None, options.rows, cores)
    for part in options.parts:
        with rig.scratch() as folder, rig.serve(folder / "data", cores) as node:
            PARTS[part](node, inputs)


if __name__ == "__main__":
    main()
