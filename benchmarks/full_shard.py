#!/usr/bin/env python3
"""Finds the highest rate that one node of a large cluster serves without cutoffs, with two programs in turn.

    benchmarks/full_shard.py --work FOLDER [--baseline PROGRAM] [--one-at-a-time]

Each program gets the same cores, and a shard of five million documents of the shape `embedding`. That takes 26 GB of
disk for each, and as much memory again for the page cache. With --one-at-a-time, one program's data is deleted before
the other's is loaded. A folder that is already loaded is used again, and kept.

The traffic is the default mix as one shard of 400 sees it: k is the shard's quota, and a fusion by rank is its two
sides. So eleven requests stand for ten searches. It comes from 6,000 users, beside a node's share of the writes, and
a refusal is a miss. It comes over HTTP, which costs more than a cluster's frames do. The example `one_of_many` of the
crate `bench` measures the same folder with frames, and with the cutoffs that the other shards would give.

A node holds three replicas, and only one of them has passes over all of its vectors. Programs up to 0.6 send two thirds
of the filtered vector scans to the other two, where they have no pass to share. For the baseline, a second process on
the same cores stands for those replicas. It shares the first one's files.
"""

import argparse
import contextlib
import os
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness.rig import ROOT, Node, Rig, clone, pinned

# The quotas for k = 10, 100, 1,000 and 10,000. Each side of a fusion asks for 1,000 at least.
TRAFFIC = ["--skip-load", "--k", "3=720,5=135,12=223,49=22", "--users", 6000, "--class-ms", 0]
KINDS = {"text": 60, "vector": 40, "sum": 10}
SEARCHES_A_REQUEST = 10 / 11
# Each of 200 writes a second changes 2.5 documents, and a node holds three of the 400 shards.
WRITES_A_SECOND = 4
CLOSED_LOOP_CLIENTS = 512
STRIDE, PRECISION = 1.15, 1.04


@dataclass
class Stream:
    """A part of the traffic, which one client sends to one node."""

    node: Node
    kinds: dict[str, int]
    in_one_matter: int
    writes: int = 0

    def options(self) -> list[object]:
        kinds = ",".join(f"{kind}={share}" for kind, share in self.kinds.items())
        return [*TRAFFIC, "--kinds", kinds, "--in-one-matter", self.in_one_matter, "--writes", self.writes]


@dataclass
class Step:
    passed: bool
    requests_a_second: float
    cpu_ms: float
    report: str


def bench(arguments: argparse.Namespace, node: Node, *options: object) -> str:
    corpus = ["--documents", arguments.documents, "--shape", "embedding", "--shards", 1]
    corpus += ["--passages", arguments.passages] if arguments.passages > 1 else []
    command = pinned(node.rig.spare_cores, node.rig.program, "bench", "--url", node.url, *corpus, *options)
    report = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    assert "WRONG ANSWER" not in report, report
    return report


def found(pattern: str, report: str) -> float:
    match = re.search(pattern, report)
    assert match, report
    return float(match[1])


def load(arguments: argparse.Namespace, node: Node) -> str:
    start = time.monotonic()
    found(r"loaded +(\d+)", bench(arguments, node, "--load-only", "0/1"))
    seconds = node.wait_for_merges() - start
    node.settle()
    documents = node.documents()
    cpu_us, memory = node.cpu_seconds() * 1e6 / documents, node.memory_bytes() / documents
    return f"{documents} documents in {seconds:.0f} s; for each, {cpu_us:.0f} us of CPU and {memory:.0f} bytes"


@contextlib.contextmanager
def serving(arguments: argparse.Namespace, name: str, program: Path) -> Iterator[list[Stream]]:
    allowed = sorted(os.sched_getaffinity(0))
    cores = allowed[: arguments.cores]
    rig = Rig(arguments.work, program, None, arguments.documents, allowed[arguments.cores :], latency_goal_ms=1000)
    folder = arguments.work / name
    with contextlib.ExitStack() as stack:
        if not folder.exists():
            if arguments.one_at_a_time and name == "old":
                stack.callback(shutil.rmtree, folder)
            with rig.serve(folder, allowed) as node:
                print(name, load(arguments, node), flush=True)
        if name == "new" or arguments.baseline_shares_passes:
            yield [Stream(stack.enter_context(rig.serve(folder, cores)), KINDS, 50, WRITES_A_SECOND)]
            return
        copy = stack.enter_context(rig.scratch()) / "data"
        clone(folder, copy)
        with ThreadPoolExecutor() as pool:
            preferred, other = pool.map(lambda it: stack.enter_context(rig.serve(it, cores)), (folder, copy))
        yield [
            Stream(preferred, {kind: 3 * share for kind, share in KINDS.items()}, 0, WRITES_A_SECOND),
            Stream(preferred, KINDS | {"text": 3 * KINDS["text"]}, 100),
            Stream(other, {kind: 2 * KINDS[kind] for kind in ("vector", "sum")}, 100),
        ]


def offer(arguments: argparse.Namespace, streams: list[Stream], rate: float, checks: int = 0) -> Step:
    def send(stream: Stream) -> str:
        share = sum(stream.kinds.values()) / sum(sum(it.kinds.values()) for it in streams)
        # No two steps send the same searches, so no cache can help.
        options = ["--rate", rate * share, "--seconds", arguments.seconds, "--stream", int.from_bytes(os.urandom(2))]
        return bench(arguments, stream.node, *stream.options(), *options, "--checks", checks)

    def cpu_seconds() -> float:
        return sum({stream.node.pid: stream.node.cpu_seconds() for stream in streams}.values())

    before = cpu_seconds()
    with ThreadPoolExecutor() as pool:
        reports = list(pool.map(send, streams))
    patterns = r"achieved +([\d.]+)", r"missed +(\d+) of", r"missed +\d+ of (\d+)"
    achieved, missed, sent = (sum(found(pattern, report) for report in reports) for pattern in patterns)
    passed = missed <= sent / 100 and not re.search(r"; \d+ writes:", reports[0])
    return Step(passed, achieved, (cpu_seconds() - before) * 1e3 / sent, "".join(reports))


def highest_passing_step(arguments: argparse.Namespace, streams: list[Stream], rate: float) -> Step:
    best, passed, failed = None, 0.0, 0.0
    while not (best and failed and failed / passed <= PRECISION):
        step = offer(arguments, streams, rate)
        if step.passed:
            best, passed = step, rate
        else:
            assert rate > 1, step.report
            failed = rate
            # A node goes on shedding load for two latency goals.
            time.sleep(2)
        rate = (passed * failed) ** 0.5 or passed * STRIDE or failed / STRIDE
    return best


def compare(arguments: argparse.Namespace, programs: dict[str, Path]) -> None:
    with contextlib.ExitStack() as stack:
        sides = {name: stack.enter_context(serving(arguments, name, path)) for name, path in programs.items()}
        # A node hashes its files after it has begun to serve.
        for streams in sides.values():
            streams[0].node.wait_for_merges()
        rates = {}
        for name, streams in sides.items():
            warm_up = Stream(streams[0].node, KINDS, 50)
            report = bench(
                arguments, warm_up.node, *warm_up.options(), "--clients", CLOSED_LOOP_CLIENTS, "--seconds", 4
            )
            rates[name] = found(r"([\d.]+) searches a second", report)
        for run in range(arguments.runs):
            for name, streams in sides.items():
                step = highest_passing_step(arguments, streams, rates[name])
                rates[name] = step.requests_a_second
                (arguments.work / f"{name}-{run}.txt").write_text(step.report)
                per_core = step.requests_a_second * SEARCHES_A_REQUEST / arguments.cores
                cpu_ms = step.cpu_ms / SEARCHES_A_REQUEST
                print(name, f"{per_core:.1f} searches a second per core, {cpu_ms:.2f} ms of CPU each", flush=True)
        for name, streams in sides.items():
            print(name, streams[0].node.counter("status", "RssAnon") >> 10, "MiB beside the page cache", flush=True)
        # Checking generates the whole corpus again, so it is done once.
        if arguments.checks and "new" in sides:
            report = offer(arguments, sides["new"], rates["new"], arguments.checks).report
            print("new", int(found(r"(\d+) answers checked", report)), "answers at that rate equal the reference's")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--work", type=Path, required=True, help="also gets each run's full report")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--baseline", type=Path, help="tideline-lab must lie beside each program")
    parser.add_argument("--baseline-shares-passes", action="store_true", help="send it all scans, as for 0.7 or later")
    parser.add_argument("--one-at-a-time", action="store_true")
    parser.add_argument("--cores", type=int, default=4, help="for the node; the clients get the rest")
    parser.add_argument("--documents", type=int, default=5_000_000)
    parser.add_argument("--passages", type=int, default=1, help="vectors a document; mail has 7. It needs 0.9")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--checks", type=int, default=32)
    arguments = parser.parse_args()
    arguments.work.mkdir(parents=True, exist_ok=True)
    programs = ({"old": arguments.baseline} if arguments.baseline else {}) | {"new": arguments.program}
    for group in [{name: path} for name, path in programs.items()] if arguments.one_at_a_time else [programs]:
        compare(arguments, group)


if __name__ == "__main__":
    main()
