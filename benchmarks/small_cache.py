#!/usr/bin/env python3
"""Measures a shard whose page cache is small, and whose disk is slow.

    benchmarks/small_cache.py --work FOLDER [--documents N] [rates] [hostile]

The node gets 5 GiB for five million documents, page cache included, in control groups of version 1. That needs root.

`rates` runs the example `one_of_many`, which must have been built, with a closed loop of the default mix. It has all
files cached, then that much memory, and then also a disk that is held to --reads a second. `hostile` lets one user
search data that defeats the codes, while the others send ordinary searches at --rate.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from full_shard import KINDS, Stream, bench, load
from harness.rig import ROOT, Node, Rig, pinned, wait_until

BYTES_A_DOCUMENT = (5 << 30) / 5_000_000
HOSTILE_DOCUMENTS, HOSTILE_CLIENTS, DIMENSIONS = 100_000, 8, 768


class Group:
    """Control groups for memory and for the disk, below this process's own."""

    def __init__(self, folder: Path) -> None:
        own = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
        name = f"tideline-small-cache-{os.getpid()}"
        self.memory, self.disk = (Path(f"/sys/fs/cgroup/{kind}{own[kind]}") / name for kind in ("memory", "blkio"))
        self.device = f"{os.major(folder.stat().st_dev)}:{os.minor(folder.stat().st_dev)}"

    @contextlib.contextmanager
    def running(self, command: list[str]) -> Iterator[subprocess.Popen[str]]:
        def join() -> None:
            for group in (self.memory, self.disk):
                (group / "cgroup.procs").write_text(str(os.getpid()))

        with contextlib.ExitStack() as stack:
            for group in (self.memory, self.disk):
                group.mkdir()
                stack.callback(group.rmdir)
            quiet = os.environ | {"TIDELINE_LOG": "error"}
            process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=quiet, preexec_fn=join)
            stack.enter_context(process)
            stack.callback(process.kill)
            yield process

    def limit_memory(self, limit_bytes: int) -> None:
        (self.memory / "memory.swappiness").write_text("0")
        (self.memory / "memory.limit_in_bytes").write_text(str(limit_bytes))

    def limit_disk(self, reads_a_second: int) -> None:
        (self.disk / "blkio.throttle.read_iops_device").write_text(f"{self.device} {reads_a_second}")


def forget_earlier_runs(folder: Path) -> None:
    """A cached page counts for the group that read it first, and a node notices if its limit has been lowered."""
    (folder / "memory-limit").unlink(missing_ok=True)
    for path in folder.rglob("*"):
        if path.is_file():
            with open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def heap_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0]) << 10


@contextlib.contextmanager
def limited_node(arguments: argparse.Namespace, rig: Rig, group: Group, limit_bytes: int) -> Iterator[Node]:
    folder = arguments.work / "data"
    forget_earlier_runs(folder)
    options = ["--data", folder, "--listen", "127.0.0.1:0", "--memory-limit", limit_bytes]
    with group.running(pinned(arguments.cores, rig.program, "serve", *options)) as process:
        assert process.stdout
        group.limit_memory(limit_bytes)
        node = Node(rig, re.findall(r"http://[\d.:]+", process.stdout.readline())[0], process.pid, folder)
        wait_until(lambda: node.is_ready() or process.poll() is not None)
        yield node


def rates(arguments: argparse.Namespace, rig: Rig, group: Group) -> None:
    limit_bytes, folder = int(BYTES_A_DOCUMENT * arguments.documents), arguments.work / "data"
    if not (cache_bytes := arguments.cache_mib << 20):
        with limited_node(arguments, rig, group, limit_bytes) as node:
            bench(arguments, node, *Stream(node, KINDS, 50).options(), "--clients", 64, "--seconds", 4, "--checks", 0)
            cache_bytes = limit_bytes - heap_bytes(node.pid)
            print(f"Of {limit_bytes >> 20} MiB, the heap takes {heap_bytes(node.pid) >> 20}", flush=True)
    forget_earlier_runs(folder)
    # Each step is one run without cutoffs and one with them. The first after a change lets the cache settle.
    steps = ["", *["cached"] * arguments.runs, "", *["small"] * arguments.runs, "", *["slow"] * arguments.runs]
    options = ["--cutoffs", "none,streamed", "--runs", len(steps), "--seconds", arguments.seconds, "--clients", 512]
    options += ["--searches", arguments.searches, "--memory-mib", limit_bytes >> 20]
    warm = ["sh", "-c", 'find "$0" -type f -exec cat {} + > /dev/null; exec "$@"', folder]
    example = rig.program.parent / "examples/one_of_many"
    with group.running(pinned(arguments.cores, *warm, example, folder, *options)) as process:
        assert process.stdout
        print("memory", process.stdout.readline(), sep=",", end="")
        for place, step in enumerate(steps):
            if place > arguments.runs:
                # The example also holds all the searches and their answers, so it is given the same page cache.
                group.limit_memory(heap_bytes(process.pid) + cache_bytes)
            if place == 2 * (arguments.runs + 1):
                group.limit_disk(arguments.reads)
            lines = [process.stdout.readline() for _ in range(2)]
            assert all(lines), "the example has failed"
            print("".join(f"{step},{line}" for line in lines if step), end="", flush=True)


def hostile_vectors(name: str) -> np.ndarray:
    dice = np.random.default_rng(1)
    vectors = dice.standard_normal((HOSTILE_DOCUMENTS, DIMENSIONS), np.float32)
    if name == "two-models":
        for half in np.split(vectors, 2):
            half[:] = half / np.arange(1, DIMENSIONS + 1) ** 0.5 @ np.linalg.qr(dice.normal(size=(DIMENSIONS,) * 2))[0]
    elif name == "duplicates":
        # Each of 20 vectors has 2,500 exact copies, and 2,500 that no code can tell from it.
        vectors = np.tile(vectors[:20], (len(vectors) // 20, 1)) + 1e-4 * vectors * (
            dice.random((len(vectors), 1)) < 0.5
        )
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), np.float32)


def hostile(arguments: argparse.Namespace, rig: Rig, group: Group) -> None:
    collections = {name: hostile_vectors(name) for name in ("gaussian", "two-models", "duplicates")}
    with rig.serve(arguments.work / "data", arguments.cores + rig.spare_cores) as node:
        for name in collections:
            upload(node, name, collections[name])
    limit_bytes = int(BYTES_A_DOCUMENT * (arguments.documents + 2 * len(collections) * HOSTILE_DOCUMENTS))
    with limited_node(arguments, rig, group, limit_bytes) as node:
        ordinary = [*Stream(node, KINDS, 50).options(), "--seconds", arguments.seconds, "--checks", 0]
        bench(arguments, node, *ordinary, "--clients", 64)
        group.limit_disk(arguments.reads)
        # Gaussian queries of the ordinary collection are like those of another model.
        for number, name in enumerate(["", "bench", *collections]):
            ended, vectors = threading.Event(), collections.get(name)
            with ThreadPoolExecutor(HOSTILE_CLIENTS) as pool:
                clients = [
                    pool.submit(keep_searching, node, name, vectors, ended) for _ in range(HOSTILE_CLIENTS) if name
                ]
                report = bench(arguments, node, *ordinary, "--rate", arguments.rate, "--stream", number + 1)
                ended.set()
            outcomes = [outcome for client in clients for outcome in client.result()]
            served = [outcome for outcome in outcomes if outcome]
            seconds, reads = np.median(served, axis=0) if served else (0, 0)
            print(
                f"{name or 'none'}: {len(served)} of {len(outcomes)} served, {seconds:.3f} s and {reads:.0f} reads each"
            )
            print(
                *(line for line in report.splitlines() if re.match(r"\s*(achieved|missed|all|latency)", line)), sep="\n"
            )


def upload(node: Node, name: str, vectors: np.ndarray) -> None:
    sys.path.append(str(ROOT / "python"))
    import tideline

    client = tideline.Client(node.url)
    if name.encode() not in node.ask("/v1/collections"):
        collection = client.create_collection(name, dimensions=DIMENSIONS, metric="dot", shards=1)
        collection.upload([{"id": str(number)} for number in range(len(vectors))], vectors)
        node.settle()


def keep_searching(
    node: Node, name: str, vectors: np.ndarray | None, ended: threading.Event
) -> list[tuple[float, int] | None]:
    """Returns the time and the disk reads of each search, or None if it was refused."""
    dice, answers = np.random.default_rng(), []
    outcomes: list[tuple[float, int] | None] = []
    while not ended.is_set():
        query = dice.standard_normal(DIMENSIONS, np.float32) if vectors is None else dice.choice(vectors)
        body = json.dumps({"vector": query.tolist(), "k": 10, "profile": True}).encode()
        request = urllib.request.Request(f"{node.url}/v1/collections/{name}/search", body, {"Tideline-User": "hostile"})
        began = time.monotonic()
        try:
            answer = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
        except urllib.error.HTTPError as error:
            assert json.load(error)["error"]["retryable"]
            outcomes.append(None)
            time.sleep(0.1)
            continue
        outcomes.append((time.monotonic() - began, answer["profile"].get("disk_reads", 0)))
        answers.append((query, [hit["score"] for hit in answer["hits"]]))
    if vectors is None:
        return outcomes
    for query, scores in answers[:8]:
        assert np.allclose(scores, np.sort(vectors @ query)[:-11:-1], rtol=0, atol=2e-6), "WRONG ANSWER"
    return outcomes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="*", help="rates, hostile or both; with none, it only loads")
    parser.add_argument("--work", type=Path, required=True, help="a folder that is already loaded is used again")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--documents", type=int, default=5_000_000)
    parser.add_argument("--cache-mib", type=int, default=0, help="for `rates`, in place of what the heap leaves")
    parser.add_argument("--reads", type=int, default=3000)
    parser.add_argument("--rate", type=int, default=200)
    parser.add_argument("--searches", type=int, default=30_000)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    arguments.work.mkdir(parents=True, exist_ok=True)
    allowed = sorted(os.sched_getaffinity(0))
    spare, arguments.cores = allowed[arguments.cores :] or allowed, allowed[: arguments.cores]
    rig = Rig(arguments.work, arguments.program, None, arguments.documents, spare, latency_goal_ms=1000)
    if not (arguments.work / "data").exists():
        with rig.serve(arguments.work / "data", allowed) as node:
            print(load(arguments, node), flush=True)
    for part in arguments.parts:
        {"rates": rates, "hostile": hostile}[part](arguments, rig, Group(arguments.work))


if __name__ == "__main__":
    main()
