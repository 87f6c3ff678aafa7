"""What every row needs: the programs, a node that is held to some cores, and a cluster of processes."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# A node checkpoints 20 s after a write at the latest, and merges after that.
CHECKPOINT_SECONDS = 21
RETURN_MEMORY_SECONDS = 6
TIMEOUT_SECONDS = 1800
IDLE_CORES = 0.05


def pinned(cores, *command):
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def output(command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def build():
    for manifest in (ROOT / "Cargo.toml", ROOT / "benchmarks/probe/Cargo.toml"):
        output(["cargo", "build", "-q", "--release", "--manifest-path", manifest, "--target-dir", ROOT / "target"])


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def wait_until(is_done):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        assert time.monotonic() < deadline, "waited too long"
        time.sleep(0.1)


def clone(source, target):
    """Segments never change, so a copy may share them."""
    shutil.copytree(
        source, target, copy_function=lambda a, b: (os.link if a.endswith(".segment") else shutil.copy)(a, b)
    )


@dataclass
class Rig:
    work: Path
    program: Path
    baseline: Path | None
    documents: int
    # For whatever is not measured: making corpora, and sending requests.
    spare_cores: list[int]
    # With this default, a closed loop that fills one core is not refused.
    latency_goal_ms: int = 60_000

    def probe(self, *arguments, cores=None, shape="plain", documents=None):
        corpus = ["--documents", documents or self.documents, "--shape", shape]
        command = pinned(cores or self.spare_cores, ROOT / "target/release/tideline-probe", *corpus, *arguments)
        return json.loads(output(command))

    def bench_command(self, urls, *arguments, documents=None):
        options = ["--url", urls, "--documents", documents or self.documents, "--shards", 1, *arguments]
        return pinned(self.spare_cores, self.program, "bench", *options)

    @contextlib.contextmanager
    def scratch(self):
        with tempfile.TemporaryDirectory(dir=self.work) as folder:
            yield Path(folder)

    @contextlib.contextmanager
    def node(self, corpus, cores, shape="plain"):
        """A node on its own copy of a corpus."""
        with self.scratch() as folder:
            clone(corpus, folder / "data")
            with self.serve(folder / "data", cores, shape) as node:
                yield node

    @contextlib.contextmanager
    def serve(self, folder, cores, shape="plain"):
        with self.running(cores, "serve", "--data", folder, "--listen", "127.0.0.1:0") as process:
            node = Node(self, re.search(r"http://[\d.:]+", process.stdout.readline())[0], process.pid, folder, shape)
            wait_until(node.is_ready)
            yield node

    @contextlib.contextmanager
    def running(self, cores, *arguments):
        quiet = os.environ | {"TIDELINE_LOG": "error", "TIDELINE_LATENCY_GOAL_MS": str(self.latency_goal_ms)}
        with subprocess.Popen(
            pinned(cores, self.program, *arguments), stdout=subprocess.PIPE, text=True, env=quiet
        ) as it:
            try:
                yield it
            finally:
                it.terminate()


@dataclass
class Node:
    rig: Rig
    url: str
    pid: int
    folder: Path
    shape: str = "plain"

    def ask(self, path, body=None, method=None):
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), method=method)
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read()

    def is_ready(self):
        try:
            return self.ask("/readyz") is not None
        except OSError:
            return False

    def documents(self):
        return json.loads(self.ask("/v1/collections/bench/search", {"k": 1, "count": True}))["count"]

    def cpu_seconds(self):
        return cpu_seconds(self.pid)

    def counter(self, file, name):
        return int(re.search(rf"^{name}:\s*(\d+)", Path(f"/proc/{self.pid}/{file}").read_text(), re.M)[1])

    def memory_bytes(self):
        """Beside mapped files, and at rest: once it has given back what its last work freed."""
        time.sleep(RETURN_MEMORY_SECONDS)
        return self.counter("status", "RssAnon") * 1024

    def wait_for_merges(self):
        """Returns the time at which it fell idle."""

        def is_idle():
            nonlocal since
            since, before = time.monotonic(), self.cpu_seconds()
            time.sleep(1)
            return self.cpu_seconds() - before < IDLE_CORES and not any(self.folder.rglob("*.draft"))

        since = None
        wait_until(is_idle)
        return since

    def settle(self):
        time.sleep(CHECKPOINT_SECONDS)
        self.wait_for_merges()

    def search(self, kind=None, k=10, at_once=1, seconds=3, filter=None, first=1 << 20, queries=None):
        """Warms up with other searches, then measures. `cpu_ms` is the node's, for one search."""
        options = ["search", self.url, "--k", k, "--at-once", at_once]
        choices = {"--kind": kind, "--filter": filter, "--queries": queries}
        options += [word for name, value in choices.items() if value for word in (name, value)]
        self.rig.probe(*options, "--seconds", seconds / 6, shape=self.shape)
        before = self.cpu_seconds()
        figures = self.rig.probe(*options, "--seconds", seconds, "--first", first, shape=self.shape)
        cpu_ms = (self.cpu_seconds() - before) * 1e3 / figures["searches"]
        return figures | {"cpu_ms": cpu_ms, "wall_ms": figures["seconds"] * 1e3 / figures["searches"]}


class Member(Node):
    """A node of a cluster, whose process may be killed and started again."""

    def __init__(self, program, home, host):
        super().__init__(None, f"http://{host}", None, home / "data")
        self.program, self.home, self.process = program, home, None

    def start(self, *options, within=(), keeps_log=False):
        """`within` is a command that runs another. Without a log, errors go to the terminal."""
        command = [*within, self.program, "node", *map(str, options), "--config", self.home / "node.toml"]
        if keeps_log:
            with open(self.home / "log", "a") as log:
                self.process = subprocess.Popen(command, stdout=log, stderr=log)
        else:
            quiet = os.environ | {"TIDELINE_LOG": "error,openraft=off"}
            self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, env=quiet)
        self.pid = self.process.pid
        threading.Thread(target=self.found_if_first_seed, args=[self.process], daemon=True).start()

    def found_if_first_seed(self, process):
        """The first seed of a new cluster waits to be asked, and then for its peers. Earlier programs may refuse the
        command, and found the cluster unasked."""
        config = tomllib.loads((self.home / "node.toml").read_text())
        command = [self.program, "cluster", "found", "--url", config["node"]["url"]]
        environment = dict(os.environ)
        if (key := self.home.parent / "root.key").exists():
            environment |= {"TIDELINE_KEY": key.read_text().strip(), "TIDELINE_CA": str(self.home / "authority.pem")}
        is_first = config["node"]["id"] == min(seed["id"] for seed in config["seeds"])
        while is_first and not (self.home / "marks/founded").exists() and process.poll() is None:
            subprocess.run(command, env=environment, capture_output=True)
            time.sleep(0.1)


@contextlib.contextmanager
def local_cluster(program, folder, hosts, without_replicas=0, founders=None):
    """Yields a member for each HOST:PORT, not yet started, and kills them at the end. The voters are the first few
    of the first `founders`. A folder that has a cluster is used as it is."""
    if not (folder / "authority.key").exists():
        sites = [host + "@no-replicas" * (number < without_replicas) for number, host in enumerate(hosts)]
        output([program, "cluster", "init", "--insecure", "--folder", folder, *sites[:founders]])
        if founders and sites[founders:]:
            output([program, "cluster", "add", "--folder", folder, *sites[founders:]])
    members = [Member(program, folder / f"n{number + 1}", host) for number, host in enumerate(hosts)]
    try:
        yield members
    finally:
        kill(members)


def kill(members):
    """All at once."""
    processes = [member.process for member in members if member.process]
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def wait_until_ready(nodes):
    for node in nodes:
        wait_until(node.is_ready)
