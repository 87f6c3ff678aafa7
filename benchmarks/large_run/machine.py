"""A machine with nodes. It starts them, loads their share of the shards, and injects its own faults."""

import contextlib
import itertools
import lzma
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from host import Host, wait_for
from plan import FAULT_SECONDS, FAULTS, ZONES, fault_slots, sleep_until, timetable

LOAD_TRIES = 3
# A slowed machine's nodes run for a quarter of each period.
SLOW_PERIOD_SECONDS = 0.04
LOG_BYTES_KEPT = 600_000
METRICS_EVERY_SECONDS = 2
# The ballast leaves this much for these scripts and the kernel's buffers, beside the nodes' limit.
SPARE_BYTES = 256 << 20


def available_bytes() -> int:
    return 1024 * int(re.search(r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text())[1])


def link_or_copy(source: str, target: str) -> None:
    """A segment is named by its content, so it never changes. The disk has no room for copies of them."""
    (os.link if source.endswith(".segment") else shutil.copy2)(source, target)


def replace_folder(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target, copy_function=link_or_copy)


class Node:
    """Its process outlives this script, so that a later run can go on with it."""

    def __init__(self, number, url, options):
        self.url = url
        self.name = f"n{number}"
        self.home = options.data / self.name
        self.kept = options.data / f"{self.name}.kept"
        if not self.home.exists():
            shutil.copytree(options.folder / self.name, self.home)
            # Otherwise a power cut can leave the configuration empty.
            os.sync()

    def start(self, program, flags):
        with open(self.home / "log", "a") as log:
            command = [program, "node", "--config", self.home / "node.toml", *map(str, flags)]
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        (self.home / "pid").write_text(str(process.pid))

    def read_proc(self, file):
        """None unless it is running."""
        try:
            folder = Path("/proc", (self.home / "pid").read_text())
            return (folder / file).read_text() if str(self.home) in (folder / "cmdline").read_text() else None
        except OSError:
            return None

    def send(self, signal_number):
        if self.read_proc("stat"):
            os.kill(int((self.home / "pid").read_text()), signal_number)

    def usage(self):
        stat = self.read_proc("stat")
        pages = self.read_proc("statm")
        if not (stat and pages):
            return [0, 0, 0]
        fields = stat.rpartition(")")[2].split()
        _, resident, mapped = map(int, pages.split()[:3])
        return [int(fields[11]) + int(fields[12]), int(fields[9]), resident - mapped]


class Machine(Host):
    def __init__(self, plan, options):
        super().__init__(plan, options)
        sites = [(number, host, port) for number, (host, port) in enumerate(plan.nodes(), 1) if host == options.host]
        self.nodes = [Node(number, f"https://{host}:{port}", options) for number, host, port in sites]
        self.shards = [it for it in range(plan.shards) if plan.machines[it % len(plan.machines)] == options.host]

    def node_usage(self):
        return map(sum, zip(*(node.usage() for node in self.nodes), strict=True))

    def run(self):
        steps = self.options.steps
        threading.Thread(target=self.follow_metrics, daemon=True).start()
        if "start" in steps:
            self.start()
            self.await_ready()
        if "load" in steps:
            self.load()
        if "ballast" in steps and self.shards:
            self.take_ballast()
        if timetable(self.options, 0):
            for phase in timetable(self.options, self.await_beginning(self.nodes[0].url)):
                self.take_part(phase)
        self.save_logs()
        if "stop" in steps:
            self.kill()
            for node in self.nodes:
                if "keep" in steps:
                    replace_folder(node.home, node.kept)
                if "rewind" in steps:
                    replace_folder(node.kept, node.home)

    def start(self, *flags):
        threads = self.options.threads or max(1, len(os.sched_getaffinity(0)) // len(self.nodes))
        os.environ["TIDELINE_MEMORY_LIMIT"] = str(self.memory_bytes() // len(self.nodes))
        for node in self.nodes:
            node.start(self.options.program, ["--threads", threads, *flags])
        self.note("started")

    def memory_bytes(self):
        gib = self.options.memory_gib
        return int(gib * 2**30) if gib and self.shards else available_bytes()

    def take_ballast(self):
        """Holds the memory beyond the nodes' limit, which would cache their files. It needs root, and no swap."""
        folder = self.options.data / "ballast"
        folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100%", "ballast", folder], check=True)
        *_, heap_pages = self.node_usage()
        size = available_bytes() + heap_pages * os.sysconf("SC_PAGE_SIZE") - self.memory_bytes() - SPARE_BYTES
        subprocess.run(["fallocate", "-l", str(size), folder / "file"], check=True)
        self.note(f"{size >> 20} MiB of ballast")

    def await_ready(self, until=float("inf")):
        def is_ready():
            if self.nodes[0].name == "n1" and not (self.nodes[0].home / "marks/founded").exists():
                self.api.request(f"{self.nodes[0].url}/v1/cluster/found", method="POST")
            return all(self.api.request(f"{node.url}/readyz") is not None for node in self.nodes)

        wait_for(lambda: is_ready() or time.time() > until, 0.2)
        self.note("ready" if is_ready() else "not ready")

    def kill(self, signal_number=signal.SIGKILL):
        self.send(signal_number)
        wait_for(lambda: not any(node.read_proc("stat") for node in self.nodes), 0.05)
        # A process gives up its ports a moment after its memory.
        time.sleep(1)

    def send(self, signal_number):
        for node in self.nodes:
            node.send(signal_number)

    def load(self):
        """Each write goes to one shard, so that parts are large. A load that failed can be run again."""
        wait_for(lambda: self.api.request(f"{self.nodes[0].url}/v1/collections/{self.collection()}"))
        # Each loader keeps two cores busy, and takes about 300 MB, for which the nodes' limits leave no room.
        with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2)) as pool:
            loaded = list(pool.map(self.load_shard, self.shards, itertools.cycle(self.nodes)))
        self.note("loaded" if all(loaded) else "the load failed")

    def load_shard(self, shard, node):
        command = [[node.url], "--load-only", f"{shard}/{self.plan.shards}", "--by-shard"]
        return any(self.bench(*command).wait() == 0 for _ in range(LOAD_TRIES))

    def take_part(self, phase):
        if phase.name == "faults":
            self.suffer_faults(phase)
        if phase.name == "zone" and self.plan.zone(self.options.host) == ZONES[0]:
            sleep_until(phase.fault_time(0))
            self.cut_off(phase.fault_time(0) + self.options.short_seconds)
        if phase.name == "restarts" and self.options.host in (hosts := self.plan.machines_in(ZONES[2])):
            sleep_until(phase.fault_time(0) + self.options.short_seconds * hosts.index(self.options.host) / len(hosts))
            self.note("stopping")
            self.kill(signal.SIGTERM)
            self.start()
            self.await_ready(until=phase.begins + phase.seconds)
        if phase.name == "no-cutoffs" and self.shards:
            sleep_until(phase.begins - self.options.restart_seconds)
            self.kill()
            self.start("--lose-cutoffs")
            self.await_ready(until=phase.begins + phase.seconds)
        if phase.name in ("dead", "bulk-slow") and self.options.host == self.plan.victims()["slowed"]:
            sleep_until(phase.trial_time())
            self.note(f"the victim of {phase.name}")
            (self.killed if phase.name == "dead" else self.slowed)(phase.begins + phase.seconds)
        sleep_until(phase.begins + phase.seconds)
        self.save_metrics(phase.name)

    def suffer_faults(self, phase):
        faults = dict(zip(FAULTS, [self.killed, self.paused, self.cut_off, self.slowed], strict=True))
        faults["emptied"] = self.emptied
        slots = fault_slots(self.options)
        for slot, (victim, name) in enumerate(slots):
            # Asked at the fault's own time, a machine whose clock is behind could have succeeded the victim already.
            sleep_until(phase.fault_time(slot) - 1)
            if self.is_victim(victim, name):
                sleep_until(phase.fault_time(slot))
                self.note(f"fault: {victim} {name}")
                faults[name](time.time() + FAULT_SECONDS)
                if name in ("killed", "emptied"):
                    is_last = slot == len(slots) - 1
                    self.await_ready(until=phase.begins + phase.seconds if is_last else phase.fault_time(slot + 1) - 1)

    def is_victim(self, victim, fault):
        if victim == "a machine":
            return self.options.host == self.plan.victims()[fault]
        if self.options.host not in self.plan.voters:
            return False
        leader = self.api.ask(f"{self.nodes[0].url}/v1/cluster").get("leader")
        followers = [name for number in range(len(self.plan.voters)) if (name := f"n{number + 1}") != leader]
        return self.nodes[0].name == (leader if victim == "the leader" else followers[-1])

    def killed(self, until):
        self.kill()
        sleep_until(until)
        self.start()

    def emptied(self, until):
        self.kill()
        for node in self.nodes:
            shutil.rmtree(node.home / "data")
        self.killed(until)

    def paused(self, until):
        self.send(signal.SIGSTOP)
        sleep_until(until)
        self.send(signal.SIGCONT)

    def slowed(self, until):
        while time.time() < until:
            self.paused(time.time() + SLOW_PERIOD_SECONDS * 3 / 4)
            time.sleep(SLOW_PERIOD_SECONDS / 4)

    def cut_off(self, until):
        """Every packet that the nodes send is dropped, acknowledgements included. This needs root."""
        ports = f"{self.plan.ports().start}-{self.plan.ports().stop - 1}"
        with contextlib.ExitStack() as undo:
            for side in ("sport", "dport"):
                rule = ["ipproto", "tcp", side, ports, "blackhole"]
                subprocess.run(["ip", "rule", "add", *rule], check=True)
                undo.callback(subprocess.run, ["ip", "rule", "del", *rule], check=True)
            # Open connections keep their routes until they are told that one has changed.
            subprocess.run(["ip", "route", "flush", "cache"], check=True)
            sleep_until(until)

    def save_metrics(self, phase):
        with lzma.open(self.out / "metrics.txt.xz", "at") as file:
            for node in self.nodes:
                lines = (self.api.request(f"{node.url}/metrics") or "").splitlines()
                counters = [line for line in lines if not line.startswith("#") and "{" not in line]
                file.writelines(f"{phase} {node.name} {line}\n" for line in counters)

    def follow_metrics(self):
        """A line for each node and moment, with the metrics that have changed."""
        known = {node.name: set() for node in self.nodes}
        with open(self.out / "changes.txt", "a", buffering=1) as file:
            while True:
                for node in self.nodes:
                    lines = (self.api.request(f"{node.url}/metrics") or "").splitlines()
                    lines = {line for line in lines if not line.startswith("#") and "_bucket{" not in line}
                    print(f"{time.time():.1f}", node.name, *sorted(lines - known[node.name]), sep="\t", file=file)
                    known[node.name] = lines
                time.sleep(METRICS_EVERY_SECONDS - time.time() % METRICS_EVERY_SECONDS)

    def save_logs(self):
        if (changes := self.out / "changes.txt").exists():
            changes.with_suffix(".txt.xz").write_bytes(lzma.compress(changes.read_bytes(), preset=1))
            changes.unlink()
        for node in self.nodes:
            log = (node.home / "log").read_bytes()
            if len(log) > LOG_BYTES_KEPT:
                log = log[: LOG_BYTES_KEPT // 2] + b"\n...\n" + log[-LOG_BYTES_KEPT // 2 :]
            (self.out / f"{node.name}.log.xz").write_bytes(lzma.compress(log))
