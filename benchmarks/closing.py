"""Backups of many collections, a second site, and closing and opening a large matter.

    python benchmarks/closing.py [--matters 2000] [--documents 1000000] [--program FOLDER]

Each site has three nodes on this machine. The last lines have the figures, in seconds unless they say otherwise.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--program", type=Path, default="target/release", help="the folder with both programs")
parser.add_argument("--matters", type=int, default=2000)
parser.add_argument("--documents", type=int, default=1_000_000, help="of the large matter")
parser.add_argument("--every", type=int, default=10, help="the seconds between backups under load")
options = parser.parse_args()
PROGRAM, LAB = options.program / "tideline", options.program / "tideline-lab"
figures: dict[str, float] = {}


@contextmanager
def running(*words: object) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen([str(word) for word in words], stdout=subprocess.DEVNULL) as child:
        try:
            yield child
        finally:
            child.terminate()


@contextmanager
def timed(name: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    figures[name] = round(time.monotonic() - began, 2)


def wait_until(is_done: Callable[[], object]) -> None:
    while not is_done():
        time.sleep(0.1)


class Site:
    def __init__(self, folder: Path, stack: ExitStack) -> None:
        stack.enter_context(running(PROGRAM, "cluster", "up", "--nodes", 3, "--data", folder))
        wait_until((folder / "cluster.json").exists)
        self.nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        self.url = self.nodes[0]["url"]

    def ask(self, method: str, path: str, body: object = None) -> Any:
        """Returns None for a refusal."""
        content = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.url}/v1/collections{path}", content, method=method)
        try:
            with urllib.request.urlopen(request) as response:
                return json.load(response)
        except urllib.error.HTTPError:
            return None

    def run(self, *words: object) -> None:
        subprocess.run([PROGRAM, *map(str, words), "--url", self.url], check=True, stdout=subprocess.DEVNULL)

    def add_matter(self, number: int) -> None:
        """The sizes are uneven: a matter of rank r has about 12,000 / r documents, and at least one."""
        ids = range(1 + 12_000 // (number + 1))
        upsert = [{"id": f"D{it}", "text": f"price {it} of matter {number}"} for it in ids]
        wait_until(lambda: self.ask("PUT", f"/m{number}", {"shards": 1}))
        wait_until(lambda: self.ask("POST", f"/m{number}/write", {"upsert": upsert}))

    def bench(self, documents: int, *words: object) -> list[object]:
        return [LAB, "bench", "--url", self.url, "--documents", documents, "--shards", 8, *words]

    def load(self, documents: int) -> None:
        words = map(str, self.bench(documents, "--load-only", "0/1"))
        subprocess.run(list(words), check=True, stdout=subprocess.DEVNULL)

    def data_mib(self) -> int:
        return sum(it.stat().st_size for it in Path(self.nodes[0]["data"]).rglob("*") if it.is_file()) >> 20


def many_matters(folder: Path, stack: ExitStack) -> None:
    first, second = Site(folder / "first", stack), Site(folder / "second", stack)
    archive = ["--archive", folder / "archive"]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(first.add_matter, range(options.matters)))
    for name in ("first backup", "nothing new", "one write"):
        if name == "one write":
            first.ask("POST", "/m0/write", {"delete": ["D0"]})
        with timed(name):
            first.run("backup", *archive)
    documents = options.documents // 20
    first.load(documents)
    first.run("backup", *archive)

    def follows_all() -> bool:
        return bool(sum(not it["restoring"] for it in second.ask("GET", "")["collections"]) > options.matters)

    with running(PROGRAM, "restore", *archive, "--follow", "--url", second.url):
        with timed("first following"):
            wait_until(follows_all)
        mix = first.bench(documents, "--skip-load", "--rate", 200, "--seconds", 600, "--checks", 0)
        timer = [PROGRAM, "backup", *archive, "--every", f"{options.every}s", "--url", first.url]
        with running(*timer), running(*mix):
            figures["most behind"] = round(most_behind(first, second, 3 * options.every), 2)
        with timed("promote --all"):
            second.run("collection", "promote", "--all")
            assert second.ask("POST", "/bench/write", {"delete": ["absent"]})


def most_behind(first: Site, second: Site, seconds: float) -> float:
    """The longest time for which the second site has lacked a write of the first."""
    began, lacked, most = time.monotonic(), list[tuple[float, int]](), 0.0
    while time.monotonic() < began + seconds or lacked:
        if time.monotonic() < began + seconds:
            lacked.append((time.monotonic(), first.ask("GET", "/bench")["snapshot"]))
        has = second.ask("POST", "/bench/search", {"k": 1})["snapshot"]
        most = max([most, *(time.monotonic() - at for at, _ in lacked[:1])])
        lacked = [(at, write) for at, write in lacked if write > has]
        time.sleep(0.2)
    return most


def large_matter(folder: Path, stack: ExitStack) -> None:
    site, search = Site(folder / "large", stack), {"text": "price", "vector": [1] * 768, "count": True}
    with timed("load"):
        site.load(options.documents)
    wait_until(lambda: site.ask("POST", "/bench/search", search))
    before = site.ask("POST", "/bench/search", search)
    figures["open, MiB on a node"] = site.data_mib()
    with timed("close"):
        site.run("collection", "close", "bench", "--archive", folder / "cold")
    figures["closed, MiB on a node"] = site.data_mib()
    with timed("open, to the first answer"):
        site.run("collection", "open", "bench")
        wait_until(lambda: site.ask("POST", "/bench/search", search))
    assert site.ask("POST", "/bench/search", search)["hits"] == before["hits"]


for part in (many_matters, large_matter):
    with tempfile.TemporaryDirectory() as name, ExitStack() as exits:
        os.environ["XDG_STATE_HOME"] = name
        part(Path(name), exits)
print(json.dumps(figures, indent=1))
