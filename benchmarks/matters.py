"""What a search in one matter costs beside many others, on real text, in CPU milliseconds of a node with one core.

    benchmarks/matters.py FOLDER [--program PROGRAM] [--documents N]

FOLDER must have the texts.txt of real_text.py. The first run loads one shard there, and measures nothing. Its matters
are interleaved, and all but two have about 1,000 documents. In 15% of the texts, 3% of the letters are garbled.
Each request is drawn afresh. Programs that agree on every hit, count and facet print the same digest.
"""

import argparse
import hashlib
import http.client
import json
import os
import re
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np

from harness.rig import ROOT, Node, Rig

Json = dict[str, Any]
MAIL, LONG = "/v1/collections/mail", "/v1/collections/long"
ATTRIBUTES = {"matter": "keyword", "custodian": "keyword", "family": "keyword", "from": "keyword", "sent": "date"}
BATCH, LOADERS, MATTER, FAMILY = 4000, 12, 1000, 2
# Of each 1,000 families, so many are in the two large matters.
LARGE, MIDDLE = 132, 12
LETTERS = np.frombuffer(b"abcdefghijklmnopqrstuvwxyz0123456789", np.uint8)
FACETS = {"custodian": {"top": 10}, "from": {"top": 10}, "sent": {"per": "year"}}


@cache
def texts(folder: Path) -> list[bytes]:
    return (folder / "texts.txt").read_bytes().splitlines()


def load_batch(node: Node, folder: Path, matters: int, first: int) -> None:
    rng, documents = np.random.default_rng(first), []
    for number in range(first, first + BATCH):
        text = np.frombuffer(texts(folder)[rng.integers(len(texts(folder)))], np.uint8).copy()
        if rng.random() < 0.15:
            garbled = rng.random(len(text)) < 0.03
            text[garbled] = rng.choice(LETTERS, garbled.sum())
        family = number // FAMILY
        share = family % 1000
        matter = "large" if share < LARGE else "middle" if share < LARGE + MIDDLE else f"m{family * 7919 % matters}"
        attributes = {
            "matter": matter,
            "custodian": f"{matter}-{rng.integers(30)}",
            "family": f"FAM-{family:08}",
            "from": f"p{rng.integers(20)}@party{rng.integers(10)}.{matter}.example",
            "sent": f"{np.datetime64('2005-01-01T00:00:00') + rng.integers(600_000_000)}Z",
        }
        documents.append({"id": f"d{number:08}", "text": text.tobytes().decode(), "attributes": attributes})
    node.ask(MAIL + "/write", {"upsert": documents})


def load(node: Node, folder: Path, documents: int, matters: int) -> None:
    for collection in (MAIL, LONG):
        node.ask(collection, {"attributes": ATTRIBUTES, "cluster_by": "matter", "shards": 1}, "PUT")
    whole = b" ".join(texts(folder)[:30_000]).decode()
    node.ask(LONG + "/write", {"upsert": [{"id": f"d{n}", "text": whole[n * 10**5 :][: 10**5]} for n in range(50)]})
    with ProcessPoolExecutor(LOADERS) as pool:
        list(pool.map(partial(load_batch, node, folder, matters), range(0, documents, BATCH)))
    node.settle()


class Meter:
    def __init__(self, node: Node, folder: Path, matters: int) -> None:
        self.node, self.matters, self.digest = node, matters, hashlib.sha256()
        self.rng = np.random.default_rng(1)
        self.connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
        counts = Counter(re.findall("[a-z]{5,}", b" ".join(texts(folder)[::20]).decode().lower()))
        self.words = [word for word, _ in counts.most_common(8000)]

    def word(self, least: int = 200, most: int = 2000) -> str:
        return str(self.words[self.rng.integers(least, most)])

    def matter(self) -> str:
        return f"m{self.rng.integers(self.matters)}"

    def boolean(self) -> Json:
        near = f"{self.word(0, 100)} W/10 {self.word(0, 100)}"
        return {"match": f"({self.word()} OR {self.word()[:5]}* OR ({near})) AND NOT {self.word()}"}

    def terms(self) -> list[str]:
        words = [self.word(500, 8000) for _ in range(500)]
        return ["*" + word[-4:] if n < 16 else word + "*" * (n % 2) for n, word in enumerate(words)]

    def ask(self, path: str, body: Json) -> Json:
        self.connection.request("POST", path, json.dumps(body | {"timeout_ms": 120_000}))
        answer: Json = json.load(self.connection.getresponse())
        assert "error" not in answer, answer
        ids = [hit["id"] for hit in answer.get("hits", [])]
        self.digest.update(json.dumps([ids, *map(answer.get, ("count", "facets", "terms"))]).encode())
        return answer

    def row(self, name: str, times: int, body: Callable[[], Json], path: str = MAIL + "/search") -> None:
        self.time(name, times, lambda: self.ask(path, body()))

    def time(self, name: str, times: int, action: Callable[[], object]) -> None:
        clock = ~self.node.pid << 3 | 2
        for _ in range(1 + times // 4):
            action()
        before = time.clock_gettime(clock)
        for _ in range(times):
            action()
        print(f"{name} {(time.clock_gettime(clock) - before) / times * 1e3:.2f}", flush=True)

    def counted(self, condition: Json) -> Json:
        return {"scope": self.matter(), "filter": condition, "count": True, "k": 50}

    def page(self, has_scope: bool) -> Json:
        own = {"eq": {"matter": self.matter()}}
        related = {"related": {"by": "family", "to": {"and": [own, self.boolean()]}}}
        page = {"filter": {"and": [own, related]}, "sort": {"by": "sent"}, "facets": FACETS, "include": ["excerpt"]}
        return page | {"count": True, "k": 50} | ({"scope": own["eq"]["matter"]} if has_scope else {})

    def later_pages(self, matter: str) -> None:
        related = {"related": {"by": "family", "to": {"match": 'the OR "of a"'}}}
        search: Json = {"scope": matter, "filter": related, "sort": {"by": "sent"}, "k": 1000}

        def turn() -> None:
            answer = self.ask(MAIL + "/search", search)
            for last in answer["hits"][-1:]:
                search.update(snapshot=answer["snapshot"], after={"sort": last["sort"], "id": last["id"]})

        self.time(f"a later page of 1,000 in the {matter} matter", 12, turn)

    def measure(self) -> None:
        self.row("plain count", 400, lambda: self.counted({"match": self.word()}))
        self.row("Boolean count", 200, lambda: self.counted(self.boolean()))
        self.row("page by scope", 100, lambda: self.page(True))
        self.row("page by filter", 100, lambda: self.page(False))
        self.row("collapse", 40, lambda: self.counted(self.boolean()) | {"collapse": {"by": "custodian"}})
        self.row("like", 12, lambda: self.counted({"like": {"from": f"*@party{self.rng.integers(10)}.*"}}))
        self.row("fuzzy word", 12, lambda: self.counted({"match": re.sub("(?<=^.)", "%", self.word())}))
        self.row("leading wildcard", 8, lambda: self.counted({"match": "*" + self.word()[-4:]}))
        self.row("digit pattern", 4, lambda: self.counted({"match": "===-==-===="}))
        self.row("500 terms", 1, lambda: {"scope": self.matter(), "terms": self.terms()}, MAIL + "/terms")
        by_filter = {"terms": self.terms()[16:116], "families": "family"}
        self.row(
            "100 terms by filter", 2, lambda: by_filter | {"filter": {"eq": {"matter": self.matter()}}}, MAIL + "/terms"
        )
        excerpts = {"k": 50, "include": ["excerpt"]}
        self.row(
            "long excerpts", 1, lambda: excerpts | {"filter": {"match": " OR ".join(self.terms())}}, LONG + "/search"
        )
        self.later_pages("middle")
        self.later_pages("large")
        everywhere = {"sort": {"by": "sent"}, "facets": FACETS, "count": True, "k": 50}
        self.row("all matters, a rare word", 8, lambda: everywhere | {"filter": {"match": self.word()}})
        self.row("all matters, a common one", 8, lambda: everywhere | {"filter": {"match": self.word(0, 20)}})
        self.row("all documents", 4, lambda: everywhere)
        print(f"MiB {self.node.memory_bytes() >> 20}, digest {self.digest.hexdigest()[:8]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--documents", type=int, default=2_000_000)
    options = parser.parse_args()
    cores, data = sorted(os.sched_getaffinity(0)), options.folder / "data"
    rig, is_new = Rig(options.folder, options.program, None, options.documents, cores), not data.exists()
    # An odd number that is no multiple of 5 spreads the families evenly.
    matters = options.documents * (1000 - LARGE - MIDDLE) // 1000 // MATTER // 10 * 10 + 1
    with rig.serve(data, cores if is_new else cores[-1:]) as node:
        if is_new:
            load(node, options.folder, options.documents, matters)
        else:
            node.wait_for_merges()
            Meter(node, options.folder, matters).measure()


if __name__ == "__main__":
    main()
