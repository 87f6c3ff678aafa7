#!/usr/bin/env python3
"""Keyword searches on Sphinx's distributed index and on Tideline: the same cores, shards, texts,
queries and clients. Each runs as several processes, and any of them takes a search. The two
take turns.

    apt-get install sphinxsearch && pip install -r benchmarks/requirements.txt
    benchmarks/sphinx.py --documents 1000000

Sphinx gets its cheapest BM25 ranker and scores with each shard's own statistics. Tideline sums them
over all shards, signs a receipt, and has a sample of its answers checked against the reference.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import pymysql

from harness.rig import (
    CHECKPOINT_SECONDS,
    ROOT,
    cpu_seconds,
    local_cluster,
    output,
    pinned,
    wait_until,
    wait_until_ready,
)

PROGRAM = ROOT / "target/release/tideline"
TEXTS = ROOT / "target/release/examples/texts"
NODES, SHARDS, CORES, CLIENTS = 4, 16, 8, 24
DEPTHS = (10, 10_000)
QUERIES = 240_000
FIRST_PORTS = {"sphinx": 17_700, "tideline": 17_800}
SERVER_CORES, CLIENT_CORES = sorted(os.sched_getaffinity(0))[:CORES], sorted(os.sched_getaffinity(0))[CORES:]


def port(engine, node):
    """For clients. The next is for other nodes."""
    return FIRST_PORTS[engine] + 2 * node


def is_listening(node):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port("sphinx", node))) == 0


@contextlib.contextmanager
def sphinx_servers(configurations):
    commands = [pinned(SERVER_CORES, "searchd", "--config", path, "--nodetach") for path in configurations]
    processes = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]
    try:
        wait_until(lambda: all(map(is_listening, range(NODES))))
        yield [process.pid for process in processes]
    finally:
        for process in processes:
            process.kill()
            process.wait()


def sphinx_configuration(work, node):
    def held(holder):
        return [f"s{shard}" for shard in range(holder, SHARDS, NODES)]

    def address(holder, offset):
        return f"127.0.0.1:{port('sphinx', holder) + offset}"

    lines = []
    for name in held(node):
        source = f"type = tsvpipe\ntsvpipe_command = cat {work}/{name}.tsv\ntsvpipe_field = text"
        lines += [f"source {name} {{\n{source}\n}}", f"index {name} {{\nsource = {name}\npath = {work}/{name}\n}}"]
    lines += ["index whole {", "type = distributed", "agent_query_timeout = 60000"]
    lines += [f"local = {name}" for name in held(node)]
    others = (other for other in range(NODES) if other != node)
    lines += [f"agent_persistent = {address(other, 1)}:{','.join(held(other))}" for other in others]
    lines += ["}", "indexer {\nmem_limit = 512M\n}", "searchd {", f"listen = {address(node, 0)}:mysql41"]
    lines += [f"listen = {address(node, 1)}", "workers = threads", "persistent_connections_limit = 64"]
    lines += ["listen_backlog = 128", "binlog_path =", f"pid_file = {work}/{node}.pid", f"log = {work}/{node}.log", "}"]
    path = work / f"{node}.conf"
    path.write_text("\n".join(lines) + "\n")
    return path


@contextlib.contextmanager
def sphinx(work, documents):
    with contextlib.ExitStack() as stack:
        shards = [stack.enter_context(open(work / f"s{shard}.tsv", "w")) for shard in range(SHARDS)]
        texts = subprocess.Popen(
            [TEXTS, "documents", str(documents), str(documents)], stdout=subprocess.PIPE, text=True
        )
        for number, text in enumerate(stack.enter_context(texts).stdout):
            shards[number % SHARDS].write(f"{number + 1}\t{text}")
    configurations = [sphinx_configuration(work, node) for node in range(NODES)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda path: output(["indexer", "--config", path, "--all", "--quiet"]), configurations))
    with sphinx_servers(configurations) as pids:
        yield pids


@contextlib.contextmanager
def tideline(work, documents):
    hosts = [f"127.0.0.1:{port('tideline', number)}" for number in range(NODES)]
    bench = [PROGRAM, "bench", "--url", f"http://{hosts[0]}", "--documents", documents, "--dimensions", 0]
    with local_cluster(PROGRAM, work / "t", hosts) as nodes:
        for node in nodes:
            node.start("--threads", CORES // NODES, within=pinned(SERVER_CORES))
        wait_until_ready(nodes)
        wait_until(lambda: json.loads(request(connect_tideline(0), "GET", "/v1/cluster"))["nodes"][NODES - 1 :])
        output(pinned(CLIENT_CORES, *bench, "--shards", SHARDS, "--replicas", 1, "--load-only", "0/1"))
        time.sleep(2 * CHECKPOINT_SECONDS)
        yield [node.pid for node in nodes]
        sample = ["--skip-load", "--rate", 20, "--seconds", 2, "--writes", 0, "--class-ms", 0, "--in-one-matter", 0]
        report = output(pinned(CLIENT_CORES, *bench, *sample, "--k", ",".join(map(str, DEPTHS))))
        print(next(line for line in report.splitlines() if "checked against" in line))


def connect_tideline(node):
    return http.client.HTTPConnection("127.0.0.1", port("tideline", node))


def request(connection, method, path, body=None):
    connection.request(method, path, body and json.dumps(body).encode(), {"content-type": "application/json"})
    response = connection.getresponse()
    assert response.status == 200, response.read()
    return response.read()


def tideline_client(node):
    connection = connect_tideline(node)
    path = "/v1/collections/bench/search"
    return lambda words, k: request(connection, "POST", path, {"text": words, "k": k}).count(b'"score_bits"')


def sphinx_client(node):
    cursor = pymysql.connect(host="127.0.0.1", port=port("sphinx", node), autocommit=None, conv={}).cursor()
    query = "SELECT id, WEIGHT() FROM whole WHERE MATCH('{}') LIMIT {k} OPTION ranker = bm25, max_matches = {k}"
    return lambda words, k: cursor.execute(query.format(words.replace(" ", " | "), k=k))


def keep_busy(client, node, queries, k, seconds):
    """Returns the latency and the number of hits of each search."""
    os.sched_setaffinity(0, CLIENT_CORES)
    search, results, deadline = client(node), [], time.monotonic() + seconds
    for words in queries:
        if (began := time.monotonic()) > deadline:
            return results
        hits = search(words, k)
        results.append((time.monotonic() - began, hits))
    raise AssertionError("too few queries")


def measure(client, pids, queries, k, seconds):
    with ProcessPoolExecutor(CLIENTS) as pool:
        before, began = sum(map(cpu_seconds, pids)), time.monotonic()
        runs = [pool.submit(keep_busy, client, n % NODES, queries[n::CLIENTS], k, seconds) for n in range(CLIENTS)]
        results = sorted(result for run in runs for result in run.result())
        cpu, took = sum(map(cpu_seconds, pids)) - before, time.monotonic() - began
    count = len(results)
    p99_ms, mean_hits = results[count * 99 // 100][0] * 1e3, sum(hits for _, hits in results) / count
    return [round(figure, 2) for figure in (count / took, cpu * 1e3 / count, cpu / took, p99_ms, mean_hits)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    output("cargo build -q --release -p tideline -p tideline-corpus --bins --example texts".split(), cwd=ROOT)
    queries = output([TEXTS, "queries", str(arguments.documents), str(QUERIES)]).splitlines()
    clients = {sphinx: sphinx_client, tideline: tideline_client}
    with tempfile.TemporaryDirectory() as work, contextlib.ExitStack() as stack:
        pids = {engine: stack.enter_context(engine(Path(work), arguments.documents)) for engine in clients}
        print("engine,k,searches_a_second,cpu_ms,busy_cores,p99_ms,mean_hits")
        for _, k, engine in itertools.product(range(arguments.runs), DEPTHS, clients):
            measure(clients[engine], pids[engine], queries[::-1], k, arguments.seconds / 4)
            figures = measure(clients[engine], pids[engine], queries, k, arguments.seconds)
            print(engine.__name__, k, *figures, sep=",", flush=True)


if __name__ == "__main__":
    main()
