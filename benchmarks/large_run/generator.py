"""A machine that sends requests. The first also decides when the corpus is loaded, and when the phases begin."""

import json
import lzma
import os
import re
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict

import batches
from host import Host, wait_for
from plan import LEAD_IN_SECONDS, TRIALS, sleep_until, timetable

USERS = 6000
# Twice this passes before a request to a silent machine is sent to another.
HEALTH_CHECK_MS = 200
FLOOD_IN_FLIGHT = 300
GREEDY_IN_FLIGHT = 600
# This takes a rate from 70% of the highest to 110%.
OVERLOAD_FACTOR = 1.1 / 0.7
# A node checkpoints 20 s after a write at the latest, and begins its last merges 5 s after that.
LAST_MERGES_BEGIN_SECONDS = 27
# The merges are over once nineteen nodes in twenty use less than this.
IDLE_CORES = 0.15
NOTICE_SECONDS = 6


class Generator(Host):
    def __init__(self, plan, options):
        super().__init__(plan, options)
        self.urls = plan.urls()
        self.is_first = options.host == plan.generators[0]

    def run(self):
        steps = self.options.steps
        if self.is_first and "start" in steps:
            self.await_cluster()
        if self.is_first and "load" in steps:
            self.await_load()
            self.await_merges()
        if timetable(self.options, 0):
            self.measure()
        if self.is_first and "highest" in steps:
            record = ["--seconds", self.options.step_seconds, "--record", self.out / "highest"]
            self.send("highest", *self.usual("highest"), *record).wait()
        if self.is_first and "saturated" in steps:
            self.send("saturated", "--clients", self.options.clients, "--seconds", self.options.step_seconds).wait()
        if self.is_first and "read-back" in steps:
            self.send("read-back", "--check-writes", *(it.parent for it in self.options.out.glob("*/*/writes"))).wait()
        if "rewind" in steps:
            for undone in self.options.out.glob("*/*/writes"):
                undone.unlink()
        for path in [*self.out.glob("*/searches.csv"), *self.out.glob("*/samples")]:
            path.with_name(path.name + ".xz").write_bytes(lzma.compress(path.read_bytes(), preset=1))
            path.unlink()
        self.note("done")

    def await_cluster(self):
        def has_formed():
            nodes = self.api.ask(f"{self.urls[0]}/v1/cluster").get("nodes", [])
            return sum(node["alive"] for node in nodes) == len(self.plan.nodes())

        self.note("started")
        wait_for(has_formed)
        self.note("formed")

    def await_load(self):
        def is_loaded():
            search = {"k": 1, "count": True}
            count = self.api.ask(f"{self.urls[0]}/v1/collections/{self.collection()}/search", search).get("count")
            self.note(f"{count} documents")
            return count == self.options.documents

        # An empty slice only creates the collection.
        empty = f"0/{2 * self.options.documents}"
        assert (
            self.bench(self.urls[:1], "--shards", self.plan.shards, "--replicas", 3, "--load-only", empty).wait() == 0
        )
        self.check_placement()
        wait_for(is_loaded, 8)
        self.note("loaded")

    def check_placement(self):
        cluster = self.api.ask(f"{self.urls[0]}/v1/cluster")
        zone = {node["name"]: node["zone"] for node in cluster["nodes"]}
        for shard in cluster["shards"]:
            zones = [zone[replica["node"]] for replica in shard["replicas"]]
            assert len(set(zones)) == len(zones), f"two replicas share a zone: {shard}"

    def await_merges(self):
        def cpu_seconds(url):
            found = re.search(r"^process_cpu_seconds_total (\S+)", self.api.request(f"{url}/metrics") or "", re.M)
            return float(found[1]) if found else 0

        def is_idle():
            with ThreadPoolExecutor(32) as pool:
                before = list(pool.map(cpu_seconds, self.urls))
                time.sleep(4)
                spent = sorted(now - then for now, then in zip(pool.map(cpu_seconds, self.urls), before, strict=True))
            return spent[len(spent) * 19 // 20] / 4 < IDLE_CORES

        deadline = time.time() + self.options.merge_seconds
        time.sleep(LAST_MERGES_BEGIN_SECONDS)
        wait_for(lambda: is_idle() or time.time() > deadline, 0)
        self.note("merged" if time.time() < deadline else "still merging")

    def measure(self):
        if self.is_first:
            self.publish_beginning(self.urls[0], int(time.time()) + NOTICE_SECONDS)
        phases = timetable(self.options, self.await_beginning(self.urls[0]))
        settings = {name: getattr(self.options, name) for name in ("documents", "shape", "rate", "writes")}
        run = settings | {"plan": asdict(self.plan), "phases": [asdict(phase) for phase in phases]}
        (self.out / "run.json").write_text(json.dumps(run))
        senders = []
        for phase in phases:
            sleep_until(phase.begins)
            self.note(phase.name)
            senders.append(self.send_usual(phase) if self.is_first else self.send_extra(phase))
            if self.is_first and phase.name == "split":
                self.split(phase)
        for sender in filter(None, senders):
            sender.wait()

    def send_usual(self, phase):
        return self.hold_rate(phase.name, phase.seconds, *self.usual(phase.name))

    def usual(self, name):
        return ["--writes", self.options.writes, "--checks", 0 if name == "warm-up" else self.options.checks]

    def send_extra(self, phase):
        if phase.name in TRIALS:
            return self.send_trial(phase)
        seconds = phase.seconds - LEAD_IN_SECONDS
        sleep_until(phase.begins + LEAD_IN_SECONDS)
        if phase.name == "flood":
            return self.send("flood-extra", "--clients", FLOOD_IN_FLIGHT, "--greedy", "deep", "--seconds", seconds)
        if phase.name == "twice":
            return self.hold_rate("twice-extra", seconds, "--writes", 0, "--checks", 0)
        return None

    def send_trial(self, phase):
        name, seconds = f"{phase.name}-extra", self.options.trial_seconds
        sleep_until(phase.trial_time())
        if phase.name == "deep":
            return self.send(name, "--clients", GREEDY_IN_FLIGHT, "--greedy", "deep", "--seconds", seconds)
        if phase.name == "over":
            return self.hold_rate(name, seconds, "--writes", 0, "--checks", 0, factor=OVERLOAD_FACTOR - 1)
        if phase.name == "batches":
            urls = [f"{url}/v1/collections/{self.collection()}/searches" for url in self.urls]
            self.note(f"batches: {dict(batches.flood(self.api, urls, GREEDY_IN_FLIGHT, time.time() + seconds))}")
        if phase.name in ("bulk", "bulk-slow"):
            self.load_beside(f"{self.options.name}-{phase.name}", until=time.time() + seconds)
        return None

    def load_beside(self, collection, until):
        """The load is cut short and dropped, so that the next trial finds the same data."""
        url = f"{self.urls[0]}/v1/collections/{collection}"
        count = max(1, len(os.sched_getaffinity(0)) // 2)
        layout = ["--shards", 4 * len(self.urls), "--replicas", 3]
        loaders = [
            self.bench(self.urls, *layout, "--load-only", f"{it}/{count}", collection=collection) for it in range(count)
        ]
        while time.time() < until:
            sleep_until(min(until, time.time() + 10))
            self.note(f"{self.api.ask(f'{url}/search', {'k': 1, 'count': True}).get('count')} documents in bulk")
        for loader in loaders:
            loader.terminate()
            loader.wait()
        wait_for(lambda: self.api.request(url, method="DELETE") is not None or self.api.request(url) is None)

    def split(self, phase):
        url = f"{self.urls[0]}/v1/collections/{self.collection()}"
        sleep_until(phase.trial_time())
        self.api.request(f"{url}/shards", {"shards": self.plan.shards, "automatic": True}, "PUT")
        while time.time() < phase.begins + phase.seconds - 5:
            time.sleep(5)
            found = self.api.ask(url)
            self.note(f"{found.get('shards')} shards, split: {found.get('split')}")

    def hold_rate(self, name, seconds, *arguments, factor=1):
        rate = self.options.rate * factor
        return self.send(name, "--rate", rate, "--seconds", seconds, "--record", self.out / name, *arguments)

    def send(self, name, *arguments):
        """Each phase of each run has searches of its own."""
        stream = zlib.crc32(f"{self.options.name} {name}".encode()) & 0xFFFF
        cores = len(self.plan.machines) * self.options.cores
        common = ["--skip-load", "--class-ms", 0, "--cores", cores, "--users", USERS, "--stream", stream]
        common += ["--health-check-ms", HEALTH_CHECK_MS]
        common += ["--k", self.options.k] if self.options.k else []
        common += ["--kinds", self.options.kinds] if self.options.kinds else []
        urls = self.plan.voter_urls() if self.options.ask_voters else self.urls
        with open(self.out / f"{name}.txt", "w") as report:
            return self.bench(urls, *common, *arguments, stdout=report, stderr=subprocess.STDOUT)
