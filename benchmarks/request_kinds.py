#!/usr/bin/env python3
"""The CPU that running nodes spend on each of many kinds of search, as a plain client sends them.

    tideline bench --url $URLS --load-only 0/1
    benchmarks/request_kinds.py $URLS [$OTHER_URLS]

`tideline bench` packs its vectors, speaks HTTP/2 and has one filter. This has what that leaves out: HTTP/1.1,
vectors as numbers, long queries, phrases, other filters and the hits' contents. Given several clusters with the same
corpus, it sends each the same searches in turn, and their hits and counts must agree.
"""

import argparse
import http.client
import json
import random
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from typing import Any

Json = dict[str, Any]
SAMPLED_DOCUMENTS = 400
LEAST_WORDS = 20


@dataclass
class Like:
    """Makes the parts of a search from one document."""

    hit: Json
    dice: random.Random

    def words(self, count: int, step: int = 1, between: str = " ") -> str:
        words = self.hit["text"].split()[::step]
        return between.join(words[self.dice.randrange(max(1, len(words) - count)) :][:count])

    def vector(self) -> list[float]:
        vector = self.hit.get("vector") or self.hit["passages"][0]["vector"]
        return [round(it + self.dice.gauss(0, 0.02), 7) for it in vector]

    def same(self, name: str) -> Json:
        return {"eq": {name: self.hit["attributes"][name]}}

    def near_in_time(self) -> Json:
        date = self.hit["attributes"]["date"]
        dates = {"range": {"date": {"gte": date - 400, "lt": date + 400}}}
        return {"and": [dates, {"not": {"eq": {"privileged": True}}}]}

    def matters(self) -> Json:
        return {"in": {"matter": [f"m{self.dice.randrange(60):03}" for _ in range(5)]}}


def ranked_within(match: str) -> Json:
    return {"text": match.replace(" AND ", " "), "filter": {"match": match}}


KINDS: dict[str, Callable[[Like], Json]] = {
    "words": lambda it: {"text": it.words(3, 3)},
    "words, counted": lambda it: {"text": it.words(3, 3), "count": True},
    "words, by date": lambda it: {"text": it.words(3, 3), "filter": it.near_in_time()},
    "words, by custodian": lambda it: {"text": it.words(3, 3), "filter": it.same("custodian")},
    "words, in five matters": lambda it: {"text": it.words(3, 3), "filter": it.matters()},
    "words, with contents": lambda it: {"text": it.words(3, 3), "include": ["text", "attributes", "highlights"]},
    "words, top 1,000": lambda it: {"text": it.words(3, 3), "k": 1000},
    "70 words": lambda it: {"text": it.words(70)},
    "70 words, in a matter": lambda it: {"text": it.words(70), "filter": it.same("matter")},
    "AND": lambda it: ranked_within(it.words(3, 3, " AND ")),
    "AND, counted": lambda it: {"filter": {"match": it.words(3, 3, " AND ")}, "count": True},
    "phrase": lambda it: ranked_within(f'"{it.words(it.dice.choice([2, 4]))}"'),
    "phrase, counted": lambda it: {"filter": {"match": f'"{it.words(it.dice.choice([2, 4]))}"'}, "count": True},
    "vector": lambda it: {"vector": it.vector()},
    "vector, in a matter": lambda it: {"vector": it.vector(), "filter": it.same("matter")},
    "vector, by date": lambda it: {"vector": it.vector(), "filter": it.near_in_time()},
    "vector, by custodian": lambda it: {"vector": it.vector(), "filter": it.same("custodian")},
    "vector, top 1,000": lambda it: {"vector": it.vector(), "k": 1000},
    "rank fusion": lambda it: {"text": it.words(3, 3), "vector": it.vector()},
    "sum": lambda it: {"text": it.words(3, 3), "vector": it.vector(), "fusion": {"sum": {"text": 1, "vector": 10}}},
    "sum, 70 words": lambda it: {
        "text": it.words(70),
        "vector": it.vector(),
        "fusion": {"sum": {"text": 1, "vector": 10}},
    },
}


def send(url: str, path: str, bodies: list[bytes | None]) -> list[bytes]:
    replies = []
    with closing(http.client.HTTPConnection(url.removeprefix("http://"))) as connection:
        for body in bodies:
            connection.request("POST" if body else "GET", path, body)
            reply = connection.getresponse()
            replies.append(reply.read())
            assert reply.status == 200, replies[-1]
    return replies


def cpu_seconds(urls: list[str]) -> float:
    metrics = b"".join(send(url, "/metrics", [None])[0] for url in urls)
    return sum(map(float, re.findall(rb"^process_cpu_seconds_total (\S+)", metrics, re.M)))


def measure(urls: list[str], path: str, searches: list[Json], clients: int) -> tuple[float, list[Json]]:
    """Returns the ms of CPU for one search, and what the searches found."""
    bodies: list[bytes | None] = [json.dumps(it).encode() for it in searches]
    shares = [partial(send, urls[it % len(urls)], path, bodies[it::clients]) for it in range(clients)]
    before = cpu_seconds(urls)
    with ThreadPoolExecutor(clients) as threads:
        replies = [reply for share in threads.map(lambda it: it(), shares) for reply in share]
    ms = (cpu_seconds(urls) - before) * 1e3 / len(searches)
    return ms, [{name: it.get(name) for name in ("hits", "count")} for it in map(json.loads, replies)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("clusters", nargs="+", type=lambda it: it.split(","))
    parser.add_argument("--collection", default="bench")
    parser.add_argument("--kinds", type=re.compile, default="", help="a pattern for their names")
    parser.add_argument("--searches", type=int, default=400, help="of each kind")
    parser.add_argument("--clients", type=int, default=12)
    parser.add_argument("--seed", default="0")
    options = parser.parse_args()
    path, dice = f"/v1/collections/{options.collection}/search", random.Random(options.seed)
    sample = {"k": SAMPLED_DOCUMENTS, "sort": {"sample": options.seed}, "include": ["text", "attributes", "vector"]}
    hits = measure(options.clusters[0], path, [sample], 1)[1][0]["hits"]
    documents = [Like(hit, dice) for hit in hits if len(hit["text"].split()) >= LEAST_WORDS]
    for name in filter(options.kinds.search, KINDS):
        searches = [KINDS[name](dice.choice(documents)) for _ in range(options.searches)]
        results = [measure(urls, path, searches, options.clients) for urls in options.clusters]
        assert all(found == results[0][1] for _, found in results), f"{name}: the clusters disagree"
        print(f"{name}:", *(f"{ms:.2f}" for ms, _ in results), flush=True)


if __name__ == "__main__":
    main()
