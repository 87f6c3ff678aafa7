#!/usr/bin/env python3
"""What patches cost on a million made-up e-mails, on three nodes that each hold all of them, and what searches
cost afterwards on one core.

    benchmarks/patches.py [--data FOLDER] [ROW ...]

The e-mails are those of `review.py`. Counts are checked against NumPy, and so are the tags that small writes leave.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import statistics
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from harness.rig import ROOT, Rig, clone, local_cluster, wait_until_ready
from review import COLLECTION, MATTERS, Mail, ask, load

HOSTS = ["127.0.0.1:17810", "127.0.0.1:17820", "127.0.0.1:17830"]
TENTH = 10
SMALL_WRITES_A_SECOND, SEARCHES_A_SECOND, LOAD_SECONDS = 1000, 100, 6
PROCESSES, CONNECTIONS = 6, 32
SECONDS_A_SEARCH_FIGURE, TURNS = 0.5, 7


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


def search_kinds(mail, node, tagged):
    """The requests of each kind, once the node is known to hold these tags."""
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
    assert count(node, responsive) == tagged.sum()
    assert [count(node, it) for it in in_matters] == np.bincount(mail.matter[tagged]).tolist()
    assert count(node, {"eq": {"to": "p000000@firm.com"}}) == (mail.to == 0).any(axis=1).sum()
    return kinds


def cpu_ms_of(node, requests):
    connection, done = connect(node.url), 0
    before, end = node.cpu_seconds(), time.monotonic() + SECONDS_A_SEARCH_FIGURE
    while time.monotonic() < end:
        assert post(connection, "/search", json.dumps(requests[done % len(requests)]))[0] == 200
        done += 1
    return (node.cpu_seconds() - before) * 1e3 / done


def connect(url):
    return http.client.HTTPConnection(url.removeprefix("http://"))


def post(connection, route, body):
    connection.request("POST", COLLECTION + route, body.encode())
    response = connection.getresponse()
    return response.status, response.read()


def patch_five_times(nodes, mail):
    """Each round patches every e-mail, a tenth of them at a time, and changes a boolean and a list.

    Returns which e-mails end up responsive.
    """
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
            nodes[part % len(nodes)],
            "POST",
            "/patch",
            {"filter": condition, "idempotency_key": f"{round}-{part}"} | edit,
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
    return (np.searchsorted(starts, mail.sent, side="right") - 1) % 2 == 0


def searches(plain, patched, mail):
    """Two nodes with the same e-mails take turns on one core, so that they meet the same noise."""
    search_kinds(mail, patched, patch_five_times([patched], mail))
    for name, requests in search_kinds(mail, plain, mail.responsive).items():
        turns = np.array([[cpu_ms_of(node, requests) for node in (plain, patched)] for _ in range(TURNS)])
        (before, after), ratios = np.median(turns, axis=0), turns[:, 1] / turns[:, 0]
        print(f"{name:32} {before:5.2f} ms of CPU, patched {after:5.2f}; ratios {np.sort(ratios).round(2)}")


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


ON_THREE_NODES = {"bulk": patch_five_times, "small": small}
ROWS = [*ON_THREE_NODES, "searches"]


@contextlib.contextmanager
def running(program, folder):
    with local_cluster(program, folder, HOSTS) as nodes:
        for node in nodes:
            node.start()
        wait_until_ready(nodes)
        yield nodes


def on_three_nodes(row, options, loaded, copy, mail):
    if not loaded.exists():
        with running(options.program, loaded) as nodes:
            load(nodes[0], mail, options.shards)
    clone(loaded, copy)
    with running(options.program, copy) as nodes:
        for node in nodes:
            node.wait_for_merges()
        row(nodes, mail)


def on_one_core(options, loaded, scratch, mail):
    every_core = sorted(os.sched_getaffinity(0))
    rig = Rig(scratch, options.program, None, mail.size, every_core)
    if not loaded.exists():
        with rig.serve(loaded, every_core) as node:
            load(node, mail, options.shards)
    with rig.node(loaded, [options.core]) as plain, rig.node(loaded, [options.core]) as patched:
        patched.wait_for_merges()
        searches(plain, patched, mail)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", metavar="ROW", default=ROWS, help=", ".join(ROWS))
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--data", type=Path, help="keeps the loaded nodes, for use again")
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)), help="for `searches`")
    options = parser.parse_args()
    mail = Mail(options.documents)
    with tempfile.TemporaryDirectory(dir=options.data and options.data.parent) as scratch:
        data = options.data or Path(scratch)
        for row in options.rows:
            if row == "searches":
                on_one_core(options, data / "node", Path(scratch), mail)
            else:
                on_three_nodes(ON_THREE_NODES[row], options, data / "cluster", Path(scratch) / row, mail)


if __name__ == "__main__":
    main()
