#!/usr/bin/env python3
"""What it costs to ask many nodes: the CPU and the median time of a search on many processes with small shards.

    cargo build --release && benchmarks/fan_out.py --nodes 400 "--rate 250 --writes 0"
    benchmarks/fan_out.py --nodes 64 --link-ms 2 "--kinds text=1 --rate 150 --writes 200"

Each argument has the options of one run of `tideline-lab bench`, which sends its searches to all nodes and checks
some of the answers. The first run is made twice, and only the second time counts. Needs Linux, and 60 MB of memory
for each node.
"""

import argparse
import re
import shlex
import subprocess
import tempfile
from pathlib import Path

from harness.rig import ROOT, Member, local_cluster, wait_until_ready
from harness.slow_links import slow_links


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--nodes", type=int, default=400)
    parser.add_argument("--replicas", type=int, default=3, help="with one, every search asks every node")
    parser.add_argument("--documents", type=int, default=100, help="in each shard")
    parser.add_argument("--dimensions", type=int, default=768)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--link-ms", type=float, default=0, help="the delay between any two nodes, each way")
    parser.add_argument("--first-port", type=int, default=24_000)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--lab", type=Path, default=ROOT / "target/release/tideline-lab")
    parser.add_argument("--work", type=Path, help="by default the folder for temporary files")
    return parser.parse_args()


def bench(arguments: argparse.Namespace, doors: list[Member], options: str) -> str:
    corpus = f"--shards {arguments.nodes} --documents {arguments.nodes * arguments.documents}"
    options = f"{corpus} --dimensions {arguments.dimensions} --seed {arguments.seed} {options}"
    command = [arguments.lab, "bench", "--url", ",".join(node.url for node in doors), *shlex.split(options)]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def measure(arguments: argparse.Namespace, nodes: list[Member]) -> None:
    for node in nodes:
        node.start("--threads", 2)
    wait_until_ready(nodes)
    bench(arguments, nodes[:1], f"--replicas {arguments.replicas} --load-only 0/1")
    bench(arguments, nodes, f"--skip-load --class-ms 0 --checks 0 {arguments.runs[0]}")
    for stream, run in enumerate(arguments.runs, 1):
        report = bench(arguments, nodes, f"--skip-load --class-ms 0 --checks 4 --stream {stream} {run}")
        cpu = [f"{ms} ms of CPU a search" for ms in re.findall(r"^all +(?:\S+ +){4}(\S+)", report, re.M)]
        lines = re.findall(r"^(?:offered|mean ms|\d+ answers|\d+ writes|error).*", report, re.M)
        print(
            run, *(" ".join(line.split()) for line in cpu + lines or report.splitlines()[-1:]), sep="\n  ", flush=True
        )


def main() -> None:
    arguments = parse_arguments()
    hosts = [f"127.0.0.1:{arguments.first_port + 2 * number}" for number in range(arguments.nodes)]
    with (
        tempfile.TemporaryDirectory(dir=arguments.work) as folder,
        local_cluster(arguments.program, Path(folder), hosts) as nodes,
        slow_links(nodes, arguments.link_ms),
    ):
        measure(arguments, nodes)


if __name__ == "__main__":
    main()
