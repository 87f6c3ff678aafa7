#!/usr/bin/env python3
"""Measures what a search costs around its scan, and an overload of searches that cost little else.

    benchmarks/cheap_searches.py PROGRAM

It prints the CPU of a search that matches nothing, on a node of two cores. Then a node of one core is offered
1.25 times and twice the rate of a closed loop, for cheap keyword searches and for the default mix.
It needs five cores, and `h2load` from nghttp2.
"""

import argparse
import contextlib
import itertools
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass

from harness.rig import cpu_seconds

CORES = sorted(os.sched_getaffinity(0))
CLIENT_CORES = CORES[:-2]
EMPTY_SEARCHES = 30_000
EMPTY_CLIENTS = {"alone": "--h1 -c1", "among 64, HTTP/1.1": "--h1 -c64", "among 64, HTTP/2": "-c1 -m64"}
KEYWORDS = "--documents 5000 --dimensions 0 --kinds text=100 --k 10=100"
LOADS = {"keywords": KEYWORDS, "default mix": "--documents 30000 --shape embedding"}
OVERLOAD_SECONDS = 6
# Shedding ends two latency goals after the last refusal.
REST_SECONDS = 3


def on(cores: list[int], command: str) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *command.split()]


def find(pattern: str, text: str) -> tuple[str, ...]:
    found = re.search(pattern, text, re.MULTILINE)
    assert found, f"no {pattern} in {text}"
    return found.groups()


@dataclass
class Node:
    program: str
    url: str
    pid: int

    def bench(self, flags: str) -> str:
        """Returns the report, also of a rate that could not be held."""
        command = f"{self.program} bench --url {self.url} --shards 1 --writes 0 --class-ms 0 {flags}"
        run = subprocess.run(on(CLIENT_CORES, command), capture_output=True, text=True, check=False)
        return run.stdout + run.stderr


@contextlib.contextmanager
def serve(program: str, cores: int) -> Iterator[Node]:
    with tempfile.TemporaryDirectory() as folder:
        command = on(CORES[-cores:], f"{program} serve --data {folder} --listen 127.0.0.1:0")
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
            try:
                assert process.stdout
                yield Node(program, find(r"(http://[\d.:]+)", process.stdout.readline())[0], process.pid)
            finally:
                process.kill()


def measure_empty_searches(program: str) -> None:
    with serve(program, 2) as node, tempfile.NamedTemporaryFile(buffering=0) as body:
        node.bench(f"{KEYWORDS} --clients 1 --seconds 1")
        body.write(b'{"text": "absent", "k": 10}')
        request = f"-d {body.name} -H content-type:application/json {node.url}/v1/collections/bench/search"
        for name, clients in EMPTY_CLIENTS.items():
            before = cpu_seconds(node.pid)
            report = subprocess.check_output(on(CLIENT_CORES, f"h2load {clients} -n{EMPTY_SEARCHES} {request}"))
            seconds = cpu_seconds(node.pid) - before
            find(f" {EMPTY_SEARCHES} 2xx", report.decode())
            print(f"no match, {name}: {1e6 * seconds / EMPTY_SEARCHES:.0f} µs")


def measure_overloads(program: str, name: str, load: str) -> None:
    with serve(program, 1) as node:
        rate = float(find(r"([\d.]+) searches a second", node.bench(f"{load} --clients 128 --seconds 3"))[0])
        print(f"{name}: {rate:.0f} a second in a closed loop")
        for flag, factor in itertools.product(["", "--http1"], [1.25, 2]):
            report = node.bench(f"{load} --skip-load --rate {rate * factor:.0f} --seconds {OVERLOAD_SECONDS} {flag}")
            sent, missed = map(int, find(r"^all +(\d+) +(\d+)", report))
            refused = sum(map(int, re.findall(r"(\d+) searches: Overloaded", report)))
            in_time, late = (sent - missed) / OVERLOAD_SECONDS / rate, (missed - refused) / sent
            [checks] = find(r"^(.*reference.*)$", report)
            print(f"  {factor} times {flag}: {in_time:.0%} of that in time, {late:.1%} late; {checks}")
            time.sleep(REST_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    program = parser.parse_args().program
    measure_empty_searches(program)
    for name, load in LOADS.items():
        measure_overloads(program, name, load)


if __name__ == "__main__":
    main()
