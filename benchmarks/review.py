"""What the searches of a review cost on a million made-up e-mails, in CPU milliseconds of one node.

    benchmarks/review.py [--data FOLDER] [ROW ...]

Each row goes round 16 new requests, whose answers are checked against NumPy. To add a row, write a function like
those below and list it in ROWS.
"""

import argparse
import http.client
import json
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from harness.rig import ROOT, Rig

COLLECTION = "/v1/collections/mail"
ATTRIBUTES = {
    "matter": "keyword",
    "custodian": "keyword",
    "family": "keyword",
    "to": "keywords",
    "sent": "date",
    "responsive": "boolean",
}
MATTERS, CUSTODIANS, ADDRESSES, VOCABULARY = 20, 300, 200_000, 100_000
WORDS_A_TEXT, RECIPIENTS, BATCH = 40, 3, 10_000
FIRST_SECOND, SECONDS = np.datetime64("1998-01-01", "s").astype(int), 5 * 365 * 86_400
# /proc counts CPU time in hundredths of a second, so each figure is the mean of many searches.
SECONDS_A_FIGURE = 2


class Mail:
    """Document n has the id `ENR-n`. A family is a run of neighbours, with one custodian and matter."""

    def __init__(self, documents):
        rng = np.random.default_rng(1)

        def zipf(size, *shape):
            return (size ** rng.random(shape)).astype(np.int32) - 1

        self.size = documents
        self.family = np.cumsum(rng.random(documents) < 0.5)
        self.matter = zipf(MATTERS + 1, documents + 1)[self.family]
        self.custodian = zipf(CUSTODIANS + 1, documents + 1)[self.family]
        self.sent = (FIRST_SECOND + rng.integers(SECONDS, size=documents)).astype("datetime64[s]")
        self.to = zipf(ADDRESSES, documents, RECIPIENTS)
        self.words = zipf(VOCABULARY, documents, WORDS_A_TEXT)
        self.responsive = rng.random(documents) < 0.5

    def document(self, n):
        attributes = {
            "matter": f"m{self.matter[n]}",
            "custodian": f"c{self.custodian[n]:03}",
            "family": f"FAM-{self.family[n]:08}",
            "to": [f"p{address:06}@firm.com" for address in self.to[n].tolist()],
            "sent": f"{self.sent[n]}Z",
            "responsive": bool(self.responsive[n]),
        }
        text = " ".join(f"w{word}" for word in self.words[n].tolist())
        return {"id": f"ENR-{n:08}", "text": text, "attributes": attributes}

    def holding(self, word):
        return (self.words == word).any(axis=1)

    def half(self, rng):
        """A filter that about half of the documents pass, and which of them do."""
        start = FIRST_SECOND + rng.integers(SECONDS // 2)
        first, last = np.array([start, start + SECONDS // 2]).astype("datetime64[s]")
        bounds = {"gte": f"{first}Z", "lte": f"{last}Z"}
        if rng.random() < 0.5:
            return {"range": {"sent": bounds}}, (first <= self.sent) & (self.sent <= last)
        flag = bool(rng.integers(2))
        return {"eq": {"responsive": flag}}, self.responsive == flag


def ask(node, method, route, body):
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
    connection.request(method, COLLECTION + route, json.dumps(body))
    response = connection.getresponse()
    answer = json.loads(response.read())
    assert response.status == 200, answer
    return answer


def load(node, mail, shards):
    def write(start):
        upsert = [mail.document(n) for n in range(start, min(start + BATCH, mail.size))]
        ask(node, "POST", "/write", {"upsert": upsert})

    ask(node, "PUT", "", {"attributes": ATTRIBUTES, "cluster_by": "matter", "shards": shards})
    if ask(node, "POST", "/search", {"k": 1, "count": True})["count"] < mail.size:
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(write, range(0, mail.size, BATCH)))
        node.settle()


def measure(node, name, draw, route="/search"):
    """`draw` makes a request, and a function that says whether an answer to it is right."""
    rng, waits = np.random.default_rng(), []
    ask(node, "POST", route, draw(rng)[0])
    # The node's idle work is in the figure too, so all requests are made first, and checked last.
    cases, answers = [draw(rng) for _ in range(16)], []
    before = node.cpu_seconds()
    while sum(waits) < SECONDS_A_FIGURE:
        began = time.perf_counter()
        answers.append(ask(node, "POST", route, cases[len(waits) % len(cases)][0]))
        waits.append(time.perf_counter() - began)
    cpu_ms = (node.cpu_seconds() - before) * 1e3 / len(waits)
    for (request, is_right), answer in zip(cases, answers, strict=False):
        assert is_right(answer), f"a wrong answer to {request}"
    print(
        f"{name:48} {cpu_ms:7.1f} ms of CPU; median wait {np.median(waits) * 1e3:6.1f}, worst {max(waits) * 1e3:6.1f}"
    )


def numbers(answer):
    return [int(hit["id"].removeprefix("ENR-")) for hit in answer["hits"]]


def sort(node, mail):
    def first_by(attribute, values):
        def draw(rng):
            condition, passing = mail.half(rng)
            descending, found = bool(rng.integers(2)), np.flatnonzero(passing)
            first = found[np.argsort(values[found] * (-1 if descending else 1), kind="stable")[:100]]
            request = {"filter": condition, "sort": {"by": attribute, "descending": descending}, "k": 100}
            return request | {"count": True}, lambda it: numbers(it) == first.tolist() and it["count"] == len(found)

        return draw

    def sample(rng):
        condition, passing = mail.half(rng)
        request = {"filter": condition, "sort": {"sample": str(rng.random())}, "k": 100}
        return request, lambda answer: passing[numbers(answer)].sum() == 100

    measure(node, "first 100 by date, of half", first_by("sent", mail.sent.astype(int)))
    measure(node, "first 100 by a boolean, of half", first_by("responsive", mail.responsive.astype(int)))
    measure(node, "a sample of 100, of half", sample)


def facets(node, mail):
    def commonest(values, spelling):
        def buckets(passing):
            rows = np.sort(values[passing].reshape(passing.sum(), -1))
            counts = np.bincount(rows[np.diff(rows, prepend=-1) != 0])
            return [(spelling.format(it), counts[it]) for it in np.argsort(-counts, kind="stable")[:20]]

        return {"top": 20}, buckets

    def months(passing):
        found, counts = np.unique(mail.sent[passing].astype("datetime64[M]"), return_counts=True)
        return list(zip(map(str, found), counts, strict=True))

    known = {
        "custodian": commonest(mail.custodian, "c{:03}"),
        "to": commonest(mail.to, "p{:06}@firm.com"),
        "family": commonest(mail.family, "FAM-{:08}"),
        "sent": ({"per": "month"}, months),
    }

    def by(*names):
        def draw(rng):
            condition, passing = mail.half(rng)

            def is_right(answer):
                served = {name: [(it["value"], it["count"]) for it in answer["facets"][name]] for name in names}
                return served == {name: known[name][1](passing) for name in names}

            return {"filter": condition, "facets": {name: known[name][0] for name in names}}, is_right

        return draw

    measure(node, "facets by custodian and month, of half", by("custodian", "sent"))
    measure(node, "top 20 of 200,000 recipients, of half", by("to"))
    measure(node, "top 20 of 500,000 families, of half", by("family"))


def related(node, mail):
    def words(least, most):
        def inner(rng):
            word = int(rng.integers(least, most))
            return {"match": f"w{word}"}, mail.holding(word)

        return inner

    def alone(inner):
        def draw(rng):
            condition, passing = inner(rng)
            return {"filter": condition, "count": True}, lambda answer: answer["count"] == passing.sum()

        return draw

    def with_families(inner):
        def draw(rng):
            condition, passing = inner(rng)
            request = {"filter": {"related": {"by": "family", "to": condition}}, "count": True}
            return request, lambda answer: answer["count"] == np.isin(mail.family, mail.family[passing]).sum()

        return draw

    for name, inner in (("a word in 0.1%", words(3000, 4000)), ("a word in 10%", words(30, 35)), ("half", mail.half)):
        measure(node, f"{name}, counted", alone(inner))
        measure(node, f"{name}, with families", with_families(inner))


def scope(node, mail):
    """Each search is timed with a scope and with the same value as a filter, before and after 5% are rewritten."""

    def within(matter, is_scope, least, most):
        def draw(rng):
            words = rng.integers(least, most, size=3)
            where = {"scope": f"m{matter}"} if is_scope else {"filter": {"eq": {"matter": f"m{matter}"}}}
            inside = mail.words[mail.matter == matter]
            holding = [int((inside == word).any(axis=1).sum()) for word in sorted(set(words), key=str)]

            def is_right(answer):
                stated = answer["receipt"]["statistics"]
                has_own_statistics = stated == {"documents": len(inside), "tokens": inside.size, "holding": holding}
                return (mail.matter[numbers(answer)] == matter).all() and has_own_statistics == is_scope

            return {"text": " ".join(f"w{word}" for word in words), **where}, is_right

        return draw

    for state in ("", ", rewritten"):
        for matter in (0, 10):
            for words, limits in (("common", (0, 30)), ("rare", (1000, 5000))):
                for way in ("filter", "scope"):
                    name = f"{words} words, {way} of {np.mean(mail.matter == matter):.0%}{state}"
                    measure(node, name, within(matter, way == "scope", *limits))
        if not state:
            for batch in np.array_split(np.arange(0, mail.size, 20), 5):
                ask(node, "POST", "/write", {"upsert": [mail.document(n) for n in batch.tolist()]})
            node.wait_for_merges()


def draw_term(mail, rng):
    """A word, a wildcard, a phrase, two words near each other or an AND, and which documents it hits."""

    def word(most):
        number = int(10 * (most / 10) ** rng.random())
        return f"w{number}", mail.words == number

    def prefix():
        digits = str(rng.integers(10, 3000))
        fits = np.char.startswith(np.arange(VOCABULARY).astype(str), digits)
        return f"w{digits}*", fits[mail.words]

    def before(first, second, distance):
        return np.any([(first[:, :-gap] & second[:, gap:]).any(axis=1) for gap in range(1, distance + 1)], axis=0)

    form = rng.choice(["word", "prefix", "phrase", "near", "and"])
    (a, at_a), (b, at_b) = (
        prefix() if form in ("prefix", "near") else word(20_000 if form == "word" else 300),
        word(300),
    )
    if form == "phrase":
        return f'"{a} {b}"', before(at_a, at_b, 1)
    if form == "near":
        return f"{a} W/5 {b}", before(at_a, at_b, 5) | before(at_b, at_a, 5)
    if form == "and":
        return f"{a} AND {b}", at_a.any(axis=1) & at_b.any(axis=1)
    return a, at_a.any(axis=1)


def terms(node, mail):
    """One list of 500 terms. Its target is for eight cores, so give `--cores`."""
    with ThreadPoolExecutor() as pool:
        drawn = list(pool.map(lambda rng: draw_term(mail, rng), np.random.default_rng().spawn(500)))
    hits = [hit for _, hit in drawn]
    times_hit = sum(hit.astype(np.int16) for hit in hits)
    sizes = np.bincount(mail.family)

    def counts(hit):
        with_families = sizes[np.bincount(mail.family[hit], minlength=len(sizes)) > 0].sum()
        return hit.sum(), with_families, (hit & (times_hit == 1)).sum()

    expected = [counts(hit) for hit in [*hits, times_hit > 0]]

    def is_right(answer):
        names = ("hits", "hits_with_families", "unique_hits")
        served = [tuple(row[name] for name in names) for row in [*answer["terms"], answer["total"]]]
        groups = answer.get("split", [answer])
        return served == expected and sum(it["total"]["hits_with_families"] for it in groups) == expected[-1][1]

    request = {"terms": [term for term, _ in drawn], "families": "family"}
    print(f"the terms hit {times_hit.sum():,} times")
    for name, split in (("", {}), (", by 300 custodians", {"split": {"by": "custodian"}})):
        measure(node, f"500 terms with families{name}", lambda _, split=split: (request | split, is_right), "/terms")


def explain(node, mail):
    rows = np.sort(mail.words)
    holding = np.bincount(rows[np.diff(rows, prepend=-1) != 0], minlength=VOCABULARY)

    def prefix(least, most):
        def draw(rng):
            start = f"w{rng.integers(least, most)}"
            fitting = [
                (f"w{word}", count) for word, count in enumerate(holding.tolist()) if f"w{word}".startswith(start)
            ]
            commonest = sorted((it for it in fitting if it[1]), key=lambda it: (-it[1], it[0]))[:1000]
            expected = {f"{start}*": [{"token": token, "count": count} for token, count in commonest]}
            return {"match": f"{start}*"}, lambda answer: answer["expansions"] == expected

        return draw

    measure(node, "explain a wildcard of 111 words", prefix(100, 1000), "/explain")
    measure(node, "explain a wildcard of 11,111 words", prefix(1, 10), "/explain")


ROWS = {row.__name__: row for row in (sort, facets, related, explain, terms, scope)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", metavar="ROW", default=list(ROWS), help=", ".join(ROWS))
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--documents", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--cores", type=int, nargs="+", help="the node's while it is measured; one if left out")
    parser.add_argument("--data", type=Path, help="keeps the loaded node, for use again")
    options = parser.parse_args()
    mail, every_core = Mail(options.documents), sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as scratch:
        rig, data = Rig(Path(scratch), options.program, None, mail.size, every_core), options.data or Path(scratch)
        with rig.serve(data, every_core) as node:
            load(node, mail, options.shards)
        with rig.serve(data, options.cores or every_core[-1:]) as node:
            node.wait_for_merges()
            for row in options.rows:
                ROWS[row](node, mail)


if __name__ == "__main__":
    main()
