"""Times Boolean searches on real text, for this program, an older one and tantivy, and compares their answers.

    real_text.py WORK
    boolean.py WORK --baseline OLD/target/release/tideline

Searches go one at a time from the same client, to a node with one shard and to tantivy behind the same HTTP library.
That server does nothing but search, whereas a node also reads its log, changes threads and signs a receipt. The row
`nothing` shows what each request costs without any work, and `tantivy alone` is the time inside that server.
`tideline-probe keywords` compares the two engines without HTTP. They take turns, and none sees a search twice.
All counts must agree, and so must the two programs' hits and score bits. WORK keeps the indexes for the next run.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import rig

COLLECTION = "/v1/collections/bench"
WRITE_DOCUMENTS = 10_000
MOST_DRAWS = 1_000_000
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
    "common phrase": Row("phrase", common_pair, searches=5),
    "wildcard": Row("prefix", prefixes(3, 1)),
    "W/5": Row("near", lambda words: words[0:6:3]),
    "W/5 of wildcards": Row("near", prefixes(2, 2), searches=20),
    "top 10, AND of 3": Row("and", lambda words: words[0:9:3], "ranked"),
    "top 10, phrase of 2": Row("phrase", lambda words: words[:2], "ranked"),
    "top 10, phrase of 4": Row("phrase", lambda words: words[:4], "ranked"),
    "top 10, common phrase": Row("phrase", common_pair, "ranked", searches=5),
    "first 10, common phrase": Row("phrase", common_pair, "listed", searches=5),
    "first 10, W/5 of wildcards": Row("near", prefixes(2, 2), "listed", searches=20),
}


def draw(row, texts, dice, asked):
    for _ in range(MOST_DRAWS):
        words = re.findall("[a-z0-9]+", dice.choice(texts).lower())
        picked = len(words) > 20 and row.pick(words[dice.randrange(len(words) - 12) :])
        if picked and (search := (row.form, *picked)) not in asked:
            asked.add(search)
            return picked
    raise SystemExit("the texts have too few different searches for so many rounds")


def request_for(row, words):
    request = {"filter": {"match": SPELLINGS[row.form](words)}}
    return request | {"count": {"count": True, "k": 1}, "ranked": {"text": " ".join(words)}, "listed": {}}[row.wanted]


def send(connection, method, path, body):
    connection.request(method, path, json.dumps(body).encode(), {"content-type": "application/json"})
    reply = connection.getresponse()
    answer = reply.read()
    assert reply.status in (200, 201), answer
    return answer


def connect(url):
    return contextlib.closing(http.client.HTTPConnection(url.removeprefix("http://")))


def load(tools, folder, documents):
    def write(first):
        numbered = enumerate(documents[first : first + WRITE_DOCUMENTS], first)
        upserts = [{"id": f"{number:08}", "text": text} for number, text in numbered]
        with connect(node.url) as connection:
            send(connection, "POST", COLLECTION + "/write", {"upsert": upserts})

    with tools.serve(folder, tools.spare_cores) as node:
        with connect(node.url) as connection:
            send(connection, "PUT", COLLECTION, {"shards": 1})
        with ThreadPoolExecutor(3) as writers:
            list(writers.map(write, range(0, len(documents), WRITE_DOCUMENTS)))
        node.settle()


def time_requests(url, path, requests):
    with connect(url) as connection:
        start = time.perf_counter()
        replies = [send(connection, "POST", path, request) for request in requests]
        ms = (time.perf_counter() - start) * 1e3 / len(requests)
    return ms, [json.loads(reply) for reply in replies]


def time_tideline(node, requests):
    ms, answers = time_requests(node.url, COLLECTION + "/search", requests)
    return ms, [(it.get("count"), it["hits"]) for it in answers]


def found_in(answers):
    return [len(hits) if count is None else count for count, hits in answers]


@contextlib.contextmanager
def serving_tantivy(options):
    command = rig.pinned(options.cores, rig.ROOT / "target/release/tideline-probe", "boolean", options.work / "tantivy")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            yield server.stdout.readline().strip()
        finally:
            server.terminate()


def measure(name, nodes, tantivy, texts, rounds, asked):
    """Each round has new searches, so that no engine gains by remembering one. The first only warms them up."""
    row = ROWS[name]
    times = {}
    for number in range(1 + rounds):
        dice = random.Random(f"{name} {number}")
        searches = [draw(row, texts, dice, asked) for _ in range(row.searches)]
        requests = [request_for(row, words) for words in searches]
        answers = {}
        for engine, node in nodes.items():
            ms, answers[engine] = time_tideline(node, requests)
            times.setdefault(engine, []).append(ms)
        assert all(it == answers["new"] for it in answers.values()), f"{name}: the programs disagree"
        if row.form != "near" and row.wanted != "listed":
            requests = [{"form": row.form, "words": it, "count": row.wanted == "count"} for it in searches]
            ms, theirs = time_requests(tantivy, "/", requests)
            times.setdefault("tantivy", []).append(ms)
            times.setdefault("tantivy alone", []).append(sum(it["ms"] for it in theirs) / len(theirs))
            found = found_in((it["count"], it["hits"]) for it in theirs)
            assert found == found_in(answers["new"]), f"{name}: tantivy disagrees"
    columns = (f"{engine} " + " ".join(f"{ms:.3g}" for ms in all_ms[1:]) for engine, all_ms in times.items())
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
        tantivy = running.enter_context(serving_tantivy(options))
        os.sched_setaffinity(0, set(spare_cores) - set(options.cores) or spare_cores)
        print(f"{len(documents)} documents; milliseconds a search, in each round")
        asked = set()
        for name in options.rows:
            measure(name, nodes, tantivy, texts, options.rounds, asked)


if __name__ == "__main__":
    main()
