"""Times Boolean searches on real text, for this program, an older one and tantivy, and compares their answers.

    real_text.py WORK
    boolean.py WORK --baseline OLD/target/release/tideline

Searches go one at a time, to a node with one shard. Tideline's times include HTTP and signing the receipt, and the
row `nothing` shows how long those take. tantivy runs inside the process that times it, on a second pass over the
same searches. The column `new's scan` is measured in the same way: it is the node's own time for the scan, on a second
pass. The engines take turns.
All counts must agree, and so must the two programs' hits and score bits. WORK keeps the indexes for the next run.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import rig

COLLECTION = "/v1/collections/bench"
WRITE_DOCUMENTS = 10_000
COMMON_WORDS = {"of", "the", "in", "to", "a", "is", "and", "for", "it", "that", "be", "on", "with", "as", "by"}
SPELLINGS = {
    "and": " AND ".join,
    "or": " OR ".join,
    "phrase": lambda words: '"' + " ".join(words) + '"',
    "prefix": " ".join,
    "near": " W/5 ".join,
}


@dataclass
class Row:
    form: str
    # Takes a random document's words from a random place on, and returns a search's words, or nothing to try again.
    pick: object
    # `count`, `ranked` for the top 10 by the same words, or `listed` for the first 10 by id.
    wanted: str = "count"
    searches: int = 100


def common_pair(words):
    return words[:2] if COMMON_WORDS.issuperset(words[:2]) else None


def prefixes(letters, number):
    def pick(words):
        long = [word[:letters] + "*" for word in words if len(word) > letters and word.isalpha()]
        return long[:number] if len(long) >= number else None

    return pick


ROWS = {
    "nothing": Row("and", lambda words: ["nosuchword", words[0]]),
    "AND of 3": Row("and", lambda words: words[0:9:3]),
    "OR of 3": Row("or", lambda words: words[0:9:3]),
    "phrase of 2": Row("phrase", lambda words: words[:2]),
    "phrase of 4": Row("phrase", lambda words: words[:4]),
    "common phrase": Row("phrase", common_pair, searches=20),
    "wildcard": Row("prefix", prefixes(3, 1)),
    "W/5": Row("near", lambda words: words[0:6:3]),
    "W/5 of wildcards": Row("near", prefixes(2, 2), searches=20),
    "top 10, AND of 3": Row("and", lambda words: words[0:9:3], "ranked"),
    "top 10, phrase of 2": Row("phrase", lambda words: words[:2], "ranked"),
    "top 10, phrase of 4": Row("phrase", lambda words: words[:4], "ranked"),
    "top 10, common phrase": Row("phrase", common_pair, "ranked", searches=20),
    "first 10, common phrase": Row("phrase", common_pair, "listed", searches=20),
    "first 10, W/5 of wildcards": Row("near", prefixes(2, 2), "listed", searches=20),
}


def draw(row, texts, dice):
    while True:
        words = re.findall("[a-z0-9]+", dice.choice(texts).lower())
        if len(words) > 20 and (picked := row.pick(words[dice.randrange(len(words) - 12) :])):
            return picked


def request_for(row, words):
    request = {"filter": {"match": SPELLINGS[row.form](words)}}
    return request | {"count": {"count": True, "k": 1}, "ranked": {"text": " ".join(words)}, "listed": {}}[row.wanted]


def send(connection, method, path, body):
    connection.request(method, path, json.dumps(body).encode(), {"content-type": "application/json"})
    reply = connection.getresponse()
    answer = reply.read()
    assert reply.status in (200, 201), answer
    return answer


def connect(node):
    return contextlib.closing(http.client.HTTPConnection(node.url.removeprefix("http://")))


def load(tools, folder, documents):
    def write(first):
        numbered = enumerate(documents[first : first + WRITE_DOCUMENTS], first)
        upserts = [{"id": f"{number:08}", "text": text} for number, text in numbered]
        with connect(node) as connection:
            send(connection, "POST", COLLECTION + "/write", {"upsert": upserts})

    with tools.serve(folder, tools.spare_cores) as node:
        with connect(node) as connection:
            send(connection, "PUT", COLLECTION, {"shards": 1})
        with ThreadPoolExecutor(3) as writers:
            list(writers.map(write, range(0, len(documents), WRITE_DOCUMENTS)))
        node.settle()


def time_tideline(node, requests):
    with connect(node) as connection:
        start = time.perf_counter()
        replies = [send(connection, "POST", COLLECTION + "/search", request) for request in requests]
        ms = (time.perf_counter() - start) * 1e3 / len(requests)
    return ms, [(answer.get("count"), answer["hits"]) for answer in map(json.loads, replies)]


def time_scans(node, requests):
    with connect(node) as connection:
        replies = [send(connection, "POST", COLLECTION + "/search", it | {"profile": True}) for it in requests]
    return sum(json.loads(reply)["profile"]["ms"]["scan"] for reply in replies) / len(requests)


def time_tantivy(tools, cores, row, searches):
    file = tools.work / "searches.json"
    file.write_text(json.dumps([{"form": row.form, "words": it, "count": row.wanted == "count"} for it in searches]))
    figures = tools.probe("boolean", tools.work / "tantivy", file, cores=cores)
    return figures["ms"], figures["found"]


def measure(name, tools, nodes, texts, options):
    """Each round has new searches, so that no engine gains by remembering one."""
    row = ROWS[name]
    times = {}
    for number in range(options.rounds):
        dice = random.Random(f"{name} {number}")
        searches = [draw(row, texts, dice) for _ in range(row.searches)]
        requests = [request_for(row, words) for words in searches]
        answers = {}
        for engine, node in nodes.items():
            ms, answers[engine] = time_tideline(node, requests)
            times.setdefault(engine, []).append(ms)
        times.setdefault("new's scan", []).append(time_scans(nodes["new"], requests))
        assert all(it == answers["new"] for it in answers.values()), f"{name}: the programs disagree"
        if row.form != "near" and row.wanted != "listed":
            ms, found = time_tantivy(tools, options.cores, row, searches)
            times.setdefault("tantivy", []).append(ms)
            ours = [len(hits) if count is None else count for count, hits in answers["new"]]
            assert found == ours, f"{name}: tantivy disagrees"
    columns = (f"{engine} " + " ".join(f"{ms:.3g}" for ms in rounds) for engine, rounds in times.items())
    print(f"{name}: " + " | ".join(columns), flush=True)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument("rows", nargs="*", default=list(ROWS))
    parser.add_argument("--program", type=Path, default=rig.ROOT / "target/release/tideline")
    parser.add_argument("--baseline", type=Path)
    parser.add_argument("--copies", type=int, default=12, help="how often each text is loaded, in a shuffled order")
    parser.add_argument("--cores", type=lambda it: [int(core) for core in it.split(",")], default=[0])
    parser.add_argument("--rounds", type=int, default=3)
    return parser.parse_args()


def main():
    options = parse_options()
    texts = (options.work / "texts.txt").read_text().splitlines()
    documents = texts * options.copies
    random.Random(0).shuffle(documents)
    spare_cores = sorted(os.sched_getaffinity(0))
    programs = {"new": options.program} | ({"old": options.baseline} if options.baseline else {})
    rigs = {name: rig.Rig(options.work, program, None, 1, spare_cores) for name, program in programs.items()}
    if not (options.work / "tantivy").exists():
        with rigs["new"].scratch() as folder:
            (folder / "lines").write_text("".join(text + "\n" for text in documents))
            rigs["new"].probe("index-lines", folder / "lines", options.work / "tantivy")
    with contextlib.ExitStack() as running:
        nodes = {}
        for name, tools in rigs.items():
            if not (options.work / name).exists():
                load(tools, options.work / name, documents)
            nodes[name] = running.enter_context(tools.serve(options.work / name, options.cores))
        print(f"{len(documents)} documents; milliseconds a search, in each round")
        for name in options.rows:
            measure(name, rigs["new"], nodes, texts, options)


if __name__ == "__main__":
    main()
