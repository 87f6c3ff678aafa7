"""Times a bulk load, a backup, a backup with nothing new and a restore, on nodes that each have cores of their own.

    python3 benchmarks/backups.py --nodes 3 12 --documents 30000 300000

The cores that no node gets run the commands. With --searches it also finds the highest rate of searches, and then
sends half of that while one backup follows another. The folder needs about 20 KB for each document.
"""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from harness.rig import IDLE_CORES, ROOT, Member, local_cluster, output, pinned, wait_until, wait_until_ready


class Trial:
    def __init__(self, options: argparse.Namespace, nodes: list[Member], documents: int, archive: Path) -> None:
        self.options, self.nodes, self.documents, self.archive = options, nodes, documents, archive
        cores = sorted(os.sched_getaffinity(0))
        self.own_cores = cores[-(-len(nodes) // options.sharing) * options.cores :]
        assert self.own_cores, "no core is left for the commands"
        for number, node in enumerate(nodes):
            own = cores[number // options.sharing * options.cores :][: options.cores]
            node.start("--memory-limit", options.memory, within=pinned(own))
        wait_until_ready(nodes)

    def command(self, *words: object) -> list[str]:
        return list(pinned(self.own_cores, self.options.program, *words, "--url", self.nodes[0].url))

    def bench(self, *words: object) -> list[str]:
        common = ["--documents", self.documents, "--url", ",".join(node.url for node in self.nodes)]
        return list(pinned(self.own_cores, self.options.program, "bench", *common, *words))

    def cpu_seconds(self) -> float:
        return sum(node.cpu_seconds() for node in self.nodes)

    def is_idle(self) -> bool:
        before = self.cpu_seconds()
        time.sleep(0.3)
        return self.cpu_seconds() - before < IDLE_CORES * len(self.nodes)

    def measure(self, what: str, command: Sequence[str]) -> None:
        wait_until(self.is_idle)
        began, nodes_before, own_before = time.monotonic(), self.cpu_seconds(), sum(os.times()[2:4])
        output(command, stderr=subprocess.DEVNULL if what == "load" else None)
        seconds, to_microseconds = time.monotonic() - began, 1e6 / self.documents
        nodes, own = self.cpu_seconds() - nodes_before, sum(os.times()[2:4]) - own_before
        cpu = f"{nodes * to_microseconds:.0f} + {own * to_microseconds:.1f} µs"
        print(f"  {what}: {seconds:.2f} s, {self.documents / seconds:,.0f} a second, {cpu}", flush=True)

    def run(self) -> None:
        print(f"{len(self.nodes)} nodes, {self.documents:,} documents; CPU of the nodes + the command", flush=True)
        shards = ["--shards", len(self.nodes) * self.options.cores]
        self.measure("load", self.bench(*shards, "--load-only", "0/1"))
        time.sleep(self.options.settle)
        if self.options.through_command:
            self.measure("backup through the command", self.command("backup", "--archive", f"{self.archive}2"))
            shutil.rmtree(f"{self.archive}2")
        self.measure("backup", self.command("backup", "--archive", self.archive))
        self.measure("nothing new", self.command("backup", "--archive", self.archive))
        if self.options.searches:
            return self.search_beside_backups()
        receipt = self.archive.with_name("answer.json")
        receipt.write_bytes(self.nodes[0].ask("/v1/collections/bench/search", {"vector": [1] * 768, "count": True}))
        output(self.command("collection", "drop", "bench", "--yes"))
        self.measure("restore", self.command("restore", "--archive", self.archive, *shards))
        output(self.command("rerun", receipt))

    def search_beside_backups(self) -> None:
        traffic = self.bench("--skip-load", "--class-ms", 0)
        rate = self.options.rate
        if rate is None:
            report = output([*traffic, "--checks", "0", "--seconds", "4"])
            rate = max(map(float, re.findall(r"^offered +([\d.]+).* pass", report, re.M))) / 2
        for has_backups in (False, True):
            command = [*traffic, "--rate", str(rate), "--checks", "4", "--stream", str(1 + has_backups)]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as searches:
                began, backups = time.monotonic(), 0
                while has_backups and searches.poll() is None:
                    shutil.rmtree(self.archive / "bench")
                    output(self.command("backup", "--archive", self.archive))
                    backups += 1
                [line] = re.findall(r"^offered.*", searches.communicate()[0], re.M)
            assert searches.returncode == 0
            print(f"  beside {backups * self.documents / (time.monotonic() - began):,.0f} backed up a second: {line}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--nodes", type=int, nargs="+", default=[3])
    parser.add_argument("--documents", type=int, nargs="+", default=[100_000])
    parser.add_argument("--cores", type=int, default=2, help="for each node, which also has as many shards")
    parser.add_argument("--sharing", type=int, default=1, help="how many nodes share those, if cores are few")
    parser.add_argument("--memory", default="8GiB", help="for each node")
    parser.add_argument("--settle", type=float, default=0, help="seconds to wait after the load")
    parser.add_argument("--through-command", action="store_true", help="also back up where the nodes may not write")
    parser.add_argument("--searches", action="store_true", help="measure searches beside backups, and no restore")
    parser.add_argument("--rate", type=float, help="searches a second, if an earlier run has found the highest")
    options = parser.parse_args()
    for documents in options.documents:
        for count in options.nodes:
            hosts = [f"127.45.0.{number + 1}:7700" for number in range(count)]
            with tempfile.TemporaryDirectory() as folder:
                archive = Path(folder, "archive")
                os.environ |= {"TIDELINE_ARCHIVES": str(archive), "XDG_STATE_HOME": folder}
                with local_cluster(options.program.resolve(), Path(folder, "cluster"), hosts) as nodes:
                    Trial(options, nodes, documents, archive).run()


if __name__ == "__main__":
    main()
