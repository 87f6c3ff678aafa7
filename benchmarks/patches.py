#!/usr/bin/env python3
"""What patches cost on a million made-up e-mails, on three nodes that each hold all of them.

    benchmarks/patches.py [--data FOLDER] [ROW ...]

The e-mails are those of `review.py`. Counts are checked against NumPy, and so are the tags that small writes leave.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import statistics
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from review import COLLECTION, MATTERS, Mail, ask, load
from rig import ROOT, clone, local_cluster, wait_until_ready

HOSTS = ["127.0.0.1:17810", "127.0.0.1:17820", "127.0.0.1:17830"]
TENTH = 10
SMALL_WRITES_A_SECOND, SEARCHES_A_SECOND, LOAD_SECONDS = 1000, 100, 6
PROCESSES, CONNECTIONS = 6, 32
SECONDS_A_SEARCH_FIGURE = 1.5


def numbered(n):
    return f"ENR-{n:08}"


def cpu_seconds(nodes):
    return sum(node.cpu_seconds() for node in nodes)


def disk_bytes(nodes, folder=""):
    total = 0
    for file in itertools.chain.from_iterable((node.folder / folder).rglob("*") for node in nodes):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size if file.is_file() else 0
    return total / len(nodes)


def settle(nodes):
    nodes[0].settle()
    for node in nodes[1:]:
        node.wait_for_merges()


def count(node, condition):
    return ask(node, "POST", "/search", {"filter": condition, "k": 1, "count": True})["count"]


def time_searches(nodes, mail, tagged):
    """The nodes' CPU milliseconds for one search of each kind. `tagged` says which e-mails are responsive."""
    rng = np.random.default_rng(2)
    responsive = {"eq": {"responsive": True}}
    texts = [" ".join(f"w{word}" for word in rng.integers(20, 5000, size=3)) for _ in range(200)]
    in_matters = [{"and": [{"eq": {"matter": f"m{n}"}}, responsive]} for n in range(MATTERS)]
    kinds = {
        "top 10 by text": [{"text": text} for text in texts],
        "the same, with attributes": [{"text": text, "include": ["attributes"]} for text in texts],
        "the same, among the tagged": [{"text": text, "filter": responsive} for text in texts],
        "count of the tagged in a matter": [{"filter": it, "count": True} for it in in_matters],
        "count of a keyword in a list": [{"filter": {"eq": {"to": "p000000@firm.com"}}, "count": True}],
        "facet of the tag": [{"facets": {"responsive": {"top": 2}}}],
    }
    assert count(nodes[0], responsive) == tagged.sum()
    assert [count(nodes[0], it) for it in in_matters] == np.bincount(mail.matter[tagged]).tolist()
    assert count(nodes[0], {"eq": {"to": "p000000@firm.com"}}) == (mail.to == 0).any(axis=1).sum()
    figures = {}
    for name, requests in kinds.items():
        connection, done = connect(nodes[0].url), 0
        before, end = cpu_seconds(nodes), time.monotonic() + SECONDS_A_SEARCH_FIGURE
        while time.monotonic() < end:
            assert post(connection, "/search", json.dumps(requests[done % len(requests)]))[0] == 200
            done += 1
        figures[name] = (cpu_seconds(nodes) - before) * 1e3 / done
    return figures


def connect(url):
    return http.client.HTTPConnection(url.removeprefix("http://"))


def post(connection, route, body):
    connection.request("POST", COLLECTION + route, body.encode())
    response = connection.getresponse()
    return response.status, response.read()


def bulk(nodes, mail):
    """Five rounds. Each patches every e-mail, a tenth of them at a time, and changes a boolean and a list."""
    before = time_searches(nodes, mail, mail.responsive)
    saved, memory = disk_bytes(nodes, "shards"), nodes[0].counter("status", "RssAnon")
    order = np.argsort(mail.sent, kind="stable")
    limits = [f"{mail.sent[order[part * mail.size // TENTH]]}Z" for part in range(TENTH)] + ["9999-01-01T00:00:00Z"]
    waits, grown = [], None
    for round, part in itertools.product(range(5), range(TENTH)):
        condition = {"range": {"sent": {"gte": limits[part], "lt": limits[part + 1]}}}
        edit = {"set": {"responsive": (round + part) % 2 == 0}, "add": {"to": [f"pass-{round}"]}}
        edit["remove"] = {"to": [f"pass-{round - 1}"]}
        at_first, began = disk_bytes(nodes), time.perf_counter()
        answer = ask(
            nodes[part % 3], "POST", "/patch", {"filter": condition, "idempotency_key": f"{round}-{part}"} | edit
        )
        acknowledged = time.perf_counter() - began
        assert count(nodes[0], {"and": [condition, {"eq": {"to": f"pass-{round}"}}]}) == answer["count"]
        waits.append((acknowledged, time.perf_counter() - began))
        grown = grown or (disk_bytes(nodes) - at_first) / answer["count"]
    for name, seconds in zip(("its reply", "a search of the new tag too"), zip(*waits, strict=True), strict=True):
        print(f"patch of a tenth, until {name}: median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f}")
    settle(nodes)
    patches = 5 * mail.size
    print(f"bytes a patch and replica: {grown:.0f} in the log of parts,", end=" ")
    print(f"{(disk_bytes(nodes, 'shards') - saved) / patches:.0f} in segments,", end=" ")
    print(f"{(nodes[0].memory_bytes() - memory * 1024) / patches:.0f} in memory")
    starts = np.array([limit[:-1] for limit in limits[:-1]], dtype="datetime64[s]")
    tagged = (np.searchsorted(starts, mail.sent, side="right") - 1) % 2 == 0
    for name, after in time_searches(nodes, mail, tagged).items():
        print(f"{name:32} {before[name]:5.2f} ms of CPU, then {after:5.2f}: {after / before[name]:.2f} times")


def send_on_time(url, start, schedule):
    """Open loop: each request's wait counts from when it was due. Returns each one's wait and status."""
    local = threading.local()

    def send(due, route, body):
        local.connection = getattr(local, "connection", None) or connect(url)
        status, _ = post(local.connection, route, body)
        return route, time.time() - start - due, status

    with ThreadPoolExecutor(CONNECTIONS) as pool:
        sent = []
        for request in schedule:
            time.sleep(max(0, start + request[0] - time.time()))
            sent.append(pool.submit(send, *request))
    return [each.result() for each in sent]


def beside_searches(nodes, name, writes, rng):
    def search():
        text = " ".join(f"w{word}" for word in rng.integers(20, 5000, size=3))
        return {"text": text} | ({"filter": {"eq": {"responsive": True}}} if rng.random() < 0.5 else {})

    requests = [("/write", write) for write in writes]
    requests += [("/search", search()) for _ in range(SEARCHES_A_SECOND * LOAD_SECONDS)]
    schedule = sorted((rng.random() * LOAD_SECONDS, route, json.dumps(body)) for route, body in requests)
    with ProcessPoolExecutor(PROCESSES) as pool:
        before, start = cpu_seconds(nodes), time.time() + 0.5
        shares = [(nodes[n % 3].url, start, schedule[n::PROCESSES]) for n in range(PROCESSES)]
        results = list(itertools.chain.from_iterable(pool.map(send_on_time, *zip(*shares, strict=True))))
    spent = cpu_seconds(nodes) - before
    print(f"{name:12} {spent / LOAD_SECONDS:4.2f} cores; {sum(it[2] != 200 for it in results)} refused", end="")
    for route in sorted({route for route, _ in requests}):
        p50, p99 = np.percentile([wait * 1e3 for kind, wait, _ in results if kind == route], [50, 99])
        print(f"; {route[1:]} p50 {p50:.1f} ms, p99 {p99:.1f}", end="")
    print()


def small(nodes, mail):
    """One document a write. The upserts change the same tag as the patches, the only way that there was."""
    rng = np.random.default_rng()
    chosen = rng.choice(mail.size, size=(4, SMALL_WRITES_A_SECOND * LOAD_SECONDS), replace=False).tolist()

    def upsert(n):
        document = mail.document(n)
        document["attributes"]["responsive"] = True
        return {"upsert": [document]}

    def patch(n):
        return {"patch": [{"id": numbered(n), "set": {"responsive": True}}]}

    beside_searches(nodes, "no writes", [], rng)
    for numbers, make in zip(chosen, (patch, upsert, patch, upsert), strict=True):
        writes = [make(n) | {"idempotency_key": f"small-{n}"} for n in numbers]
        beside_searches(nodes, make.__name__, writes, rng)
        ids = {"in": {"_id": list(map(numbered, numbers))}}
        assert count(nodes[0], {"and": [ids, {"eq": {"responsive": True}}]}) == len(numbers)


ROWS = {row.__name__: row for row in (bulk, small)}


@contextlib.contextmanager
def running(program, folder):
    with local_cluster(program, folder, HOSTS) as nodes:
        for node in nodes:
            node.start()
        wait_until_ready(nodes)
        yield nodes


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", metavar="ROW", default=list(ROWS), help=", ".join([*ROWS, "load"]))
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--data", type=Path, help="keeps the loaded cluster, for use again")
    options = parser.parse_args()
    mail = Mail(options.documents)
    with tempfile.TemporaryDirectory(dir=options.data and options.data.parent) as scratch:
        loaded = options.data or Path(scratch) / "loaded"
        if not loaded.exists():
            with running(options.program, loaded) as nodes:
                load(nodes[0], mail, options.shards)
        for row in (row for row in options.rows if row != "load"):
            clone(loaded, Path(scratch) / row)
            with running(options.program, Path(scratch) / row) as nodes:
                for node in nodes:
                    node.wait_for_merges()
                ROWS[row](nodes, mail)


if __name__ == "__main__":
    main()
