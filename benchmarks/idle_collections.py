"""What a node pays for many small collections that nobody uses: its idle CPU, its memory, and the time to start.

    idle_collections.py WORK --collections 10000

WORK keeps the node's data for the next run. Each start is checked with a search of the last collection.
"""

import argparse
import json
import os
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import rig

DOCUMENTS = 20
IDLE_SECONDS = 20


def fill(node: rig.Node, number: int, shards: int | None) -> None:
    path = f"/v1/collections/matter-{number}"
    settings = json.dumps({"shards": shards, "dimensions": 4, "attributes": {"custodian": "keyword"}}).encode()
    request = urllib.request.Request(node.url + path, settings, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read()
    document = {"text": "the price of gas", "vector": [1, 2, 3, number], "attributes": {"custodian": "lay"}}
    node.ask(path + "/write", {"upsert": [{"id": str(it)} | document for it in range(DOCUMENTS)]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("--program", type=Path, default=rig.ROOT / "target/release/tideline")
    parser.add_argument("--collections", type=int, default=10_000)
    parser.add_argument("--shards", type=int, help="by default the program chooses")
    parser.add_argument("--cores", type=int, nargs="+", default=sorted(os.sched_getaffinity(0))[:4])
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    tools, folder = rig.Rig(options.work, options.program, None, 0, []), options.work / str(options.collections)
    if not folder.exists():
        with tools.serve(folder, options.cores) as node, ThreadPoolExecutor(16) as pool:
            began = time.monotonic()
            list(pool.map(lambda number: fill(node, number, options.shards), range(options.collections)))
            print(f"made in {time.monotonic() - began:.0f} s", flush=True)
            time.sleep(rig.CHECKPOINT_SECONDS + 5)
    for _ in range(options.rounds):
        began = time.monotonic()
        with tools.serve(folder, options.cores) as node:
            start_seconds, start_cpu_seconds = time.monotonic() - began, node.cpu_seconds()
            answer = node.ask(f"/v1/collections/matter-{options.collections - 1}/search", {"text": "gas", "k": 100})
            assert len(json.loads(answer)["hits"]) == DOCUMENTS
            mebibytes, before = node.memory_bytes() >> 20, node.cpu_seconds()
            time.sleep(IDLE_SECONDS)
            idle = (node.cpu_seconds() - before) / IDLE_SECONDS
        start = f"start {start_seconds:.1f} s ({start_cpu_seconds:.1f} s of CPU)"
        print(f"{start}, idle {idle:.1%} of a core, {mebibytes} MiB", flush=True)


if __name__ == "__main__":
    main()
