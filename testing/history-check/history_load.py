"""The clients of history.py. They judge nothing. Each try of a change names itself in `Tideline-User`, so
the collection's
history says which try became which write."""

import http.client
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
from history_check import leaves_out
from promises_hosts import wait_for
from promises_record import code
from vectors import packed

MATTERS, HELD = ["m1", "m1", "m1", "m2", "m2", "m3"], "m3"
ATTRIBUTES = {
    "matter": "keyword",
    "thread": "keyword",
    "n": "integer",
    "tags": "keywords",
    "privileged": "boolean",
    "note": "keyword",
}
OPEN = {"not": {"eq": {"privileged": True}}}
KEYS = {
    "admin": {"role": "admin"},
    "filtered": {"role": "write", "filter": OPEN},
    "scoped": {"role": "write", "scopes": ["m1", "m2"]},
    "reviewer": {
        "role": "review",
        "filter": OPEN,
        "may_patch": ["tags", "privileged", "n", "note", "thread"],
    },
}
SIZES = {"hot": 150, "big": 3000, "hot2": 600}
WORDS = [f"w{n}" for n in range(60)]


class Clients:
    operator_key = "admin"

    def __init__(self, hosts, options):
        self.hosts, self.options, self.recorder, self.call = (
            hosts,
            options,
            hosts.recorder,
            hosts.recorder.call,
        )
        self.done, self.serials, self.rng = threading.Event(), itertools.count(1), random.Random(options.seed)
        self.sizes, self.centres = (
            {**SIZES, "big": options.documents},
            np.random.default_rng(1).normal(size=(6, options.dimensions)),
        )
        self.settings = {
            name: {
                "dimensions": options.dimensions,
                "metric": metric,
                "shards": self.rng.choice([1, 2, 4, 5, 6] if options.nodes < 20 else [8, 12, 35])
                if not options.shards
                else options.shards,
                "replicas": options.replicas,
                "attributes": ATTRIBUTES,
                "cluster_by": "matter",
            }
            for name, metric in [("hot", "dot"), ("big", "cosine"), ("hot2", "dot")]
        }
        self.snapshots, self.sent, self.records, self.receipts = (
            {name: [] for name in SIZES} for _ in range(4)
        )
        self.closed, self.busy, self.gate = set(), dict.fromkeys(SIZES, 0), threading.Lock()
        self.archive, self.program = hosts.folder / "archive", hosts.program
        self.is_new, self.several_receipts, self.cold = not options.upgrade_from, [], hosts.folder / "dr"
        self.more_clients, self.operator = [], dict((name, threading.Lock()) for name in SIZES)

    def any_node(self, running_only=False):
        running = [node for node in self.hosts.nodes if node.process and not node.pauses]
        return random.choice(
            running if running and (running_only or random.random() < 0.95) else self.hosts.all
        )

    def send(self, op, c, action, body=None, method="POST", node=None, **notes):
        entry = self.call(
            op, node or self.any_node(), method, f"/v1/collections/{c}{action}", body, collection=c, **notes
        )
        if entry["status"] == 200 and op in ("change", "search"):
            self.snapshots[c].append(entry["reply"]["snapshot"])
        return entry

    def insist(self, request, seconds=90):
        return wait_for(lambda: (entry := request())["status"] == 200 and entry, seconds)

    def is_served_by(self, node):
        return all(
            self.send("probe", "probe", action, body, node=node, patience=5)["status"] == 200
            for action, body in [("/write", {"upsert": [{"id": f"p{random.randrange(9)}"}]}), ("/search", {})]
        )

    def prepare(self):
        self.recorder.note(
            "setup",
            settings=self.settings,
            keys=KEYS,
            options={k: str(v) for k, v in vars(self.options).items()},
        )
        wait_for(
            lambda: (
                not self.is_new
                or (
                    self.call("found", self.hosts.nodes[0], "POST", "/v1/cluster/found", key="root")["status"]
                    in (200, 409)
                )
            ),
            120,
        )
        wait_for(lambda: all(map(self.hosts.is_ready, self.hosts.nodes)), 120)
        for name, key in KEYS.items():
            self.recorder.secrets[name] = self.insist(
                lambda name=name, key=key: self.call(
                    "key", self.any_node(), "PUT", f"/v1/keys/{name}", key, key="root"
                )
            )["reply"]["secret"]
        self.insist(
            lambda: self.send("create", "probe", "", {"shards": 2, "replicas": self.options.replicas}, "PUT")
        )
        for c, settings in self.settings.items():
            self.insist(lambda c=c, settings=settings: self.send("create", c, "", settings, "PUT"))
            for at in range(0, self.sizes[c], 1000):
                documents = [
                    self.document(self.rng, f"d{n}")
                    for n in range(at, min(at + 1000, self.sizes[c]))
                    if n % 9 != 8
                ]
                self.change(self.rng, c, "write", {"upsert": documents}, "admin", keyed=True)
        self.insist(lambda: self.send("hold", "big", "/holds/h", {"scope": HELD}, "PUT"))

    def start(self):
        clients = (
            [(self.write, 0.12)] * 3
            + [(self.conditional, 0.15)] * 3
            + [(self.load, 0.2)] * 3
            + [(self.search, 0.12)] * 5
            + [
                (self.by_filter, 0.3),
                (self.resend, 0.2),
                (self.purge, self.options.purge_pause),
                (self.batch, 0.4),
                (self.fetch, 0.1),
                (self.changes, 0.1),
                (self.versions, 0.2),
                (self.rerun, 0.2),
                (self.witness, 2),
            ]
            + [(self.several, 0.2)] * 2
            + [(self.rerun_several, 0.5), (self.crowd, 6), (self.meter, 2)]
            + [(self.family_search, 0.4)]
            + self.more_clients
            + [(self.bulk, 5)] * bool(self.options.bulk)
        )
        self.pool = ThreadPoolExecutor(len(clients) + 2, "user")
        self.running = [
            self.pool.submit(self._repeat, *client, random.Random(self.rng.random())) for client in clients
        ]
        self.running.append(self.pool.submit(self.archivist, random.Random(self.rng.random())))
        self.running.append(self.pool.submit(self.closer, random.Random(self.rng.random())))

    def within(self, c, work):
        """Runs `work` unless the collection is being restored."""
        with self.gate:
            if c in self.closed:
                return None
            self.busy[c] += 1
        try:
            return work()
        finally:
            with self.gate:
                self.busy[c] -= 1

    def _repeat(self, client, pause, rng):
        while not self.done.wait(rng.expovariate(self.options.pace / pause)):
            c = rng.choice(["hot", "hot", "big", "hot2"])
            self.within(c, lambda c=c: client(rng, c))

    def stop(self):
        self.done.set()
        for client in self.running:
            client.result()

    # What is sent

    def ids(self, rng, c, count):
        def one():
            return rng.randrange(rng.choice([3, 3, 12, 40, self.sizes[c], self.sizes[c], self.sizes[c] * 2]))

        return list({f"d{one()}": 0 for _ in range(count)})

    def vector(self, rng):
        noise = np.random.default_rng(rng.getrandbits(64)).normal(size=self.options.dimensions)
        return packed(rng.choice(self.centres) + noise * rng.choice([0, 1e-6, 0.05, 0.5, 2]))

    def words(self, rng, count):
        return " ".join(WORDS[int(rng.random() ** 3 * len(WORDS))] for _ in range(count))

    def mark(self, rng):
        return f"zq{rng.getrandbits(64):016x}"

    def value(self, rng, name):
        return {
            "matter": rng.choice(MATTERS),
            "thread": f"t{int(rng.random() ** (3 if self.options.families == 60 else 1.2) * self.options.families)}",
            "n": rng.randrange(6),
            "note": self.mark(rng),
            "tags": rng.choices("abcde", k=rng.randrange(3)),
            "privileged": rng.random() < 0.25,
        }[name]

    def document(self, rng, id):
        text = f"{self.words(rng, rng.choice([0, 2, 8, 30]))} {self.mark(rng)}"
        document = {
            "id": id,
            "text": text,
            "attributes": {
                name: self.value(rng, name)
                for name in ATTRIBUTES
                if rng.random() < (0.95 if name == "matter" else 0.6)
            },
        }
        if (kind := rng.random()) < 0.3:
            spans = [
                sorted(rng.choices(range(len(text) + 1), k=2)) for _ in range(rng.choice([1, 2, 3, 3, 20]))
            ]
            document["passages"] = [{"start": a, "end": b, "vector": self.vector(rng)} for a, b in spans]
        elif kind < 0.9:
            document["vector"] = self.vector(rng)
        return document

    def edit(self, rng):
        edit = {}
        for name in rng.sample(["tags", "n", "privileged", "note", "thread"], rng.choice([1, 1, 2])):
            if name == "tags" and rng.random() < 0.8:
                for side in rng.choice([["add"], ["add"], ["remove"], ["add", "remove"]]):
                    edit[side] = {"tags": rng.choices("abcde", k=2)}
            elif rng.random() < 0.25:
                edit.setdefault("unset", []).append(name)
            else:
                edit.setdefault("set", {})[name] = self.value(rng, name)
        return edit

    def filter(self, rng, c, depth=0):
        kind = rng.randrange(12 if depth < 2 else 8)
        return [
            lambda: {"eq": {"tags": rng.choice("abcde")}},
            lambda: {"range": {"n": {rng.choice(["gte", "lt"]): rng.randrange(6)}}},
            lambda: {"exists": rng.choice(list(ATTRIBUTES))},
            lambda: {"in": {"_id": self.ids(rng, c, 20)}},
            lambda: {"match": self.expression(rng)},
            lambda: {"eq": {(name := rng.choice(["matter", "thread", "privileged"])): self.value(rng, name)}},
            lambda: {"range": {"_written": {rng.choice(["gt", "lte"]): self.old(rng, c)}}},
            lambda: {
                "similar": {
                    "vector": self.vector(rng),
                    "gte": rng.choice([0, 0.3, 0.8, 0.99, 1]) * (1 if c == "big" else 20),
                }
            },
            lambda: {"not": self.filter(rng, c, depth + 1)},
            lambda: {"related": {"by": "thread", "to": self.filter(rng, c, depth + 1)}},
            *(
                lambda word=word: {word: [self.filter(rng, c, depth + 1) for _ in range(2)]}
                for word in ("and", "or")
            ),
        ][kind]()

    def expression(self, rng):
        a, b, c = (self.words(rng, 1) for _ in range(3))
        n = rng.choice([1, 3, 10])
        return rng.choice(
            [
                a,
                a,
                f'"{a} {b}"',
                f'"{a} {b} {c}"',
                f"{a} AND {b}",
                f"{a} OR ({b} AND {c})",
                f"{a} AND NOT {b}",
                f"{a} W/{n} {b}",
                f"{a} PRE/{n} {b}",
                f"{a}*",
                f'"{a} {b}" OR {c}',
            ]
        )

    def old(self, rng, c):
        return rng.choice(self.snapshots[c][-rng.choice([2, 10, 40, 300, 10**6]) :])

    def key(self, rng, *more):
        if not self.is_new:  # Version 6 has other rules for confined writers, and for `skip_hidden`.
            return "admin"
        return rng.choice(["admin"] * 5 + ["filtered", "scoped", *more])

    def query(self, rng, c, key):
        kind, body = (
            rng.choice(["text", "vector", "sum", "rrf", "list", "sort"]),
            {"k": rng.choice([1, 3, 10, 10, 50, 300]), "timeout_ms": 5000},
        )
        if kind in ("text", "sum", "rrf"):
            body["text"] = self.words(rng, rng.choice([1, 2, 5, 5, 40]))
        if kind in ("vector", "sum", "rrf"):
            body["vector"] = self.vector(rng)
        if kind in ("sum", "rrf"):
            body["fusion"] = (
                {"sum": {"text": 1, "vector": 0.25}}
                if kind == "sum"
                else {"rrf": {"window": body["k"] * rng.choice([1, 4])}}
            )
        if kind == "sort":
            body["sort"] = rng.choice(
                [{"sample": "s"}, *({"by": by, "descending": rng.random() < 0.5} for by in ("n", "thread"))]
            )
        for name, share, value in [
            ("filter", 0.55, self.filter(rng, c)),
            ("count", 0.5, True),
            ("collapse", 0.25, {"by": "thread"}),
            ("scope", 1 if key == "scoped" else 0.3, rng.choice(MATTERS[:5] if key == "scoped" else MATTERS)),
            (
                "facets",
                0.2 * (kind != "rrf"),
                {rng.choice(["tags", "n", "thread", "privileged"]): {"top": rng.choice([2, 100])}},
            ),
            (
                "include",
                0.4 * (body["k"] <= 50),
                ["text", "attributes", "vector"] + ["passage"] * ("vector" in body),
            ),
        ]:
            if rng.random() < share:
                body[name] = value
        return {**body, "vector_encoding": "base64"} if "include" in body else body

    # Changes

    def change(self, rng, c, action, body, key, keyed=False):
        """Sends a change. One with a key may go to two nodes at once, is retried while in doubt, and is
        kept to be resent."""
        serial = next(self.serials)
        if keyed := action != "purge" and not body.get("dry_run") and (keyed or rng.random() < 0.75):
            body = {**body, "idempotency_key": f"k{serial}"}

        def once(patience=10):
            return self.send(
                "change", c, f"/{action}", body, key=key, serial=serial, kind=action, patience=patience
            )

        twin = threading.Thread(target=once) if keyed and rng.random() < 0.15 else None
        if twin:
            twin.start()
        entry = once(rng.uniform(0.002, 0.02) if rng.random() < 0.05 else 10)
        for _ in range(3 * keyed):
            if entry["status"] in (0, 429, 503, 504, 507):
                time.sleep(rng.uniform(0, 0.2))
                entry = once()
        if twin:
            twin.join()
        if keyed and len(body.get("upsert", [])) < 100:
            self.sent[c].append(once)
        return entry

    def resend(self, rng, c):
        if self.sent[c]:
            rng.choice(self.sent[c][-rng.choice([5, 50, 10**6]) :])()

    def body(self, rng, c, key, ids):
        body = {}
        for id in ids:
            kind = (
                "patch"
                if key == "reviewer"
                else rng.choice(["upsert"] * 4 + ["delete"] + ["patch"] * (6 if len(ids) < 5 else 0))
            )
            body.setdefault(kind, []).append(
                id
                if kind == "delete"
                else self.document(rng, id)
                if kind == "upsert"
                else {"id": id, **self.edit(rng)}
            )
        self.records[c] += body.get("upsert", [])[:3]
        return body

    def write(self, rng, c):
        key = self.key(rng, "reviewer")
        self.change(
            rng, c, "write", self.body(rng, c, key, self.ids(rng, c, rng.choice([1, 1, 1, 2, 4, 4, 40]))), key
        )

    def bulk(self, rng, c):
        """Parts that are indexed in pieces, patches of a whole matter, and searches for 10,000 hits."""
        if c == "big":
            ids = [f"d{n}" for n in rng.sample(range(self.sizes[c]), self.options.bulk)]
            self.change(
                rng,
                c,
                "write",
                {"upsert": [self.document(rng, id) for id in ids[50:]], "delete": ids[:50]},
                "admin",
                keyed=True,
            )
            self.change(rng, c, "patch", {"filter": {"eq": {"matter": "m2"}}, **self.edit(rng)}, "admin")
        else:
            self.within(
                "big",
                lambda: self.send(
                    "search",
                    "big",
                    "/search",
                    {
                        "k": 10_000,
                        "count": True,
                        **rng.choice([{"text": self.words(rng, 3)}, {"vector": self.vector(rng)}]),
                    },
                ),
            )

    def conditional(self, rng, c):
        key, ids = self.key(rng, "reviewer"), self.ids(rng, c, rng.choice([1, 1, 2, 4, 20]))
        since = 0 if rng.random() < 0.1 else self.snapshots[c][-1] if rng.random() < 0.5 else self.old(rng, c)
        self.change(rng, c, "write", {**self.body(rng, c, key, ids), "if_unchanged_since": since}, key)

    def load(self, rng, c):
        if not self.is_new:
            return
        records = {}
        for id in self.ids(rng, c, rng.choice([1, 2, 5, 30])):
            again = self.records[c] and rng.random() < 0.5
            record = (
                rng.choice(self.records[c][-rng.choice([10, 300]) :]) if again else self.document(rng, id)
            )
            records[record["id"]] = {
                name: value
                for name, value in record.items()
                if name == "id" or rng.random() < 0.85 or name == "text" and "passages" in record
            }
        self.records[c] += list(records.values())[:3]
        body = {
            "documents": list(records.values()),
            "replace": rng.random() < 0.6,
            "dry_run": rng.random() < 0.1,
            "bring_back": [way for way in ("deleted", "purged") if rng.random() < 0.5],
            "columns": rng.sample(list(ATTRIBUTES), rng.choice([0, 0, 2])),
        }
        if body["replace"] and rng.random() < 0.5:
            body["override"] = rng.sample(list(ATTRIBUTES), rng.choice([2, 6]))
        if (key := self.key(rng)) != "admin" and rng.random() < 0.8:
            body["documents"] = [
                {
                    **record,
                    "attributes": {**record.get("attributes", {}), "matter": "m1", "privileged": False},
                }
                for record in body["documents"][:4]
            ]
        self.change(rng, c, "load", body, key)

    def by_filter(self, rng, c):
        key = self.key(rng, "reviewer")
        narrow = rng.choice(
            [{"in": {"_id": self.ids(rng, c, 12)}}] * 3 + [{"eq": {"thread": f"t{rng.randrange(10, 60)}"}}]
        )
        body = {"filter": {"and": [narrow, self.filter(rng, c)]}, **self.edit(rng)}
        if key == "scoped" or rng.random() < 0.2:
            body["scope"] = "m1"
        if rng.random() < 0.4:
            body.update(
                snapshot=self.old(rng, c),
                **({"skip_hidden": True} if key != "admin" and rng.random() < 0.7 else {}),
            )
        self.change(rng, c, "patch", body, key)

    def purge(self, rng, c):
        if c == "hot" or rng.random() < 0.3:
            ids = self.ids(rng, c, rng.choice([1, 1, 3]))
            self.send("preview", c, "/purge/preview", {"ids": ids})
            self.change(rng, c, "purge", {"ids": ids}, "admin")
            if rng.random() < 0.5:
                self.change(rng, c, "write", {"upsert": [self.document(rng, ids[0])]}, "admin")
                self.change(rng, c, "write", {"patch": [{"id": ids[0], **self.edit(rng)}]}, "admin")

    # Reads

    def search(self, rng, c):
        if not self.is_new and rng.random() < 0.3:
            key = rng.choice(["filtered", "scoped"])
            entry = self.send("search", c, "/search", self.query(rng, c, key), key=key, may_be_old=True)
            return entry["status"] == 200 and self.receipts[c].append(
                (entry["id"], key, entry["reply"]["receipt"])
            )
        body = self.query(rng, c, key := self.key(rng))
        if rng.random() < 0.35:
            body.update(
                snapshot=self.old(rng, c),
                **({"skip_hidden": True} if key != "admin" and rng.random() < 0.8 else {}),
            )
        first = None
        for _ in range(rng.choice([1, 1, 3])):
            if (entry := self.send("search", c, "/search", body, key=key, first_page=first))["status"] != 200:
                break
            reply, first = entry["reply"], first or entry["id"]
            self.receipts[c].append((entry["id"], key, reply["receipt"]))
            if len(reply["hits"]) < body["k"]:
                break
            after = {
                name: reply["hits"][-1][name] for name in ("id", "sort" if "sort" in body else "score_bits")
            }
            body = {
                **body,
                "snapshot": reply["snapshot"],
                "after": after,
                **({"skip_hidden": True} if key != "admin" else {}),
            }
            if entry["fingerprint"] and "text" in body and leaves_out(body):
                body["fingerprint"] = entry["fingerprint"]

    def family_search(self, rng, c):
        """One `related` with many values, which four nodes or more get dealt out."""
        body = self.query(rng, c, key := self.key(rng))
        inner = rng.choice(
            [
                {"range": {"n": {"lt": rng.randrange(1, 6)}}},
                {"match": "w0"},
                {"exists": "note"},
                {"eq": {"tags": "a"}},
            ]
        )
        related = {"related": {"by": "thread", "to": inner}}
        body["filter"] = rng.choice(
            [related, related, {"not": related}, {"and": [{"eq": {"matter": rng.choice(MATTERS)}}, related]}]
        )
        if (entry := self.send("search", c, "/search", body, key=key, families=True))["status"] == 200:
            self.receipts[c].append((entry["id"], key, entry["reply"]["receipt"]))

    def crowd(self, rng, c):
        """Many searches at once, which share ticks and sweeps."""
        bodies = [self.query(rng, c, "admin") for _ in range(rng.choice([20, 60, 120]))]
        self.recorder.burst(
            self.any_node(True), f"/v1/collections/{c}/search", bodies, "admin", 10, True, collection=c
        )

    def meter(self, rng, c):
        node = self.any_node(True)
        connection = http.client.HTTPSConnection(
            node.address, node.port, context=self.recorder.tls, timeout=2
        )
        with suppress(OSError, http.client.HTTPException):
            connection.request(
                "GET", "/metrics", headers={"authorization": "Bearer " + self.recorder.secrets["monitor"]}
            )
            found = re.findall(
                r"(?m)^tideline_(cutoffs_sent|failovers|repairs|rescans|relayed_calls)_total\S* (\d+)",
                connection.getresponse().read().decode(),
            )
            self.recorder.note(
                "metrics", run=f"{node.name}.{node.starts}", counts={name: int(n) for name, n in found}
            )
        connection.close()

    def within_all(self, names, work):
        return self.within(names[0], lambda: self.within_all(names[1:], work)) if names else work()

    def several(self, rng, c):
        if not self.is_new:
            return
        asked, names = rng.choice(
            [
                (["hot*"], ["hot", "hot2"]),
                (["hot2", "hot"], ["hot", "hot2"]),
                (["big", "h*"], ["big", "hot", "hot2"]),
                (["big"], ["big"]),
            ]
        )
        key = rng.choice(["admin", "admin", "filtered"])
        while len(names) == 3 and '"vector"' in json.dumps(body := self.query(rng, names[0], key)):
            pass
        if len(names) < 3:
            body = self.query(rng, names[0], key)
        body.pop("scope", None)
        body.update(collections=asked, **({"open_only": True} if rng.random() < 0.5 else {}))
        if rng.random() < 0.2:
            body["snapshot"] = self.old(rng, c)

        def work(body=body):
            for _ in range(rng.choice([1, 1, 3])):
                entry = self.call(
                    "several", self.any_node(), "POST", "/v1/search", body, key=key, names=names
                )
                if entry["status"] != 200:
                    return
                self.several_receipts.append((entry["id"], key, entry["reply"]["receipt"], names))
                if len(hits := entry["reply"]["hits"]) < body["k"]:
                    return
                after = {
                    name: hits[-1][name]
                    for name in ("collection", "id", "sort" if "sort" in body else "score_bits")
                }
                body = {**body, "snapshot": entry["reply"]["snapshot"], "after": after}

        self.within_all(names, work)

    def rerun_several(self, rng, c):
        if self.several_receipts:
            of, key, receipt, names = rng.choice(self.several_receipts[-rng.choice([3, 30, 10**6]) :])
            self.within_all(
                names,
                lambda: self.call(
                    "rerun-several",
                    self.any_node(),
                    "POST",
                    "/v1/rerun",
                    {"receipt": receipt},
                    key=rng.choice([key, "admin"]),
                    of=of,
                    names=names,
                ),
            )

    # Closing

    def until_done(self, rng, verb, c, kills):
        """Runs `collection close` or `open` until it succeeds. The first `kills` tries are killed."""
        end = time.monotonic() + 200
        while time.monotonic() < end:
            seconds, kills = rng.uniform(0.02, 0.8) if kills > 0 else 60, kills - 1
            if self.command(
                "collection", verb, c, "--archive", self.cold, seconds=seconds, collection=c, verb=verb
            ):
                return True
            time.sleep(0.3)
        return False

    def closing(self, rng, c, meanwhile):
        """The clients go on. A closing may be given up half way."""
        t0, shut = self.recorder.now(), None
        if rng and rng.random() < 0.25:
            self.command(
                "collection",
                "close",
                c,
                "--archive",
                self.cold,
                seconds=rng.uniform(0.05, 0.6),
                collection=c,
                verb="close",
            )
            time.sleep(1)
            closed = True
        elif closed := self.until_done(rng or self.rng, "close", c, rng.choice([0, 0, 1, 2]) if rng else 0):
            shut = [self.recorder.now()]
            meanwhile()
            shut.append(self.recorder.now())
        opened = self.until_done(rng or self.rng, "open", c, rng.choice([0, 0, 1, 2]) if rng else 0)
        self.recorder.note("closing", collection=c, t0=t0, shut=shut, ok=closed and opened)

    def closer(self, rng):
        while self.options.closings and not self.done.wait(rng.expovariate(1 / self.options.closings)):
            c = rng.choice(["hot2", "hot2", "big", "hot"])
            if self.is_new:
                with self.operator[c]:
                    self.closing(rng, c, lambda: time.sleep(rng.uniform(0, 3)))

    def batch(self, rng, c):
        key = self.key(rng)
        body = {"searches": [self.query(rng, c, key) for _ in range(rng.choice([2, 8]))]}
        entry = self.send(
            "batch",
            c,
            "/searches",
            {**body, "snapshot": self.old(rng, c)} if rng.random() < 0.3 else body,
            key=key,
        )
        if entry["status"] == 200:
            self.receipts[c].append((entry["id"], key, entry["reply"]["answers"][0]["receipt"]))

    def rerun(self, rng, c):
        if self.receipts[c]:
            of, key, receipt = rng.choice(self.receipts[c][-rng.choice([10, 100, 10**6]) :])
            self.call(
                "rerun",
                self.any_node(),
                "POST",
                "/v1/rerun",
                {"receipt": receipt},
                key=rng.choice([key, "admin"]),
                of=of,
                collection=c,
            )

    def fetch(self, rng, c):
        id, at = self.ids(rng, c, 1)[0], rng.choice([None, self.old(rng, c)])
        self.send(
            "fetch",
            c,
            f"/documents/{id}" + f"?snapshot={at}" * bool(at),
            method="GET",
            key=self.key(rng),
            document=id,
            at=at,
        )

    def changes(self, rng, c, id=None, node=None):
        id, limit, before = (
            id or self.ids(rng, c, 1)[0],
            rng.choice([3, 30]),
            rng.choice([None, None, self.old(rng, c)]),
        )
        self.send(
            "changes",
            c,
            f"/documents/{id}/history?limit={limit}" + f"&before={before}" * bool(before),
            method="GET",
            node=node,
            key=self.key(rng),
            document=id,
            limit=limit,
            before=before,
        )

    def versions(self, rng, c):
        self.send("versions", c, "/versions", {"ids": self.ids(rng, c, 6), "since": self.old(rng, c)})

    def witness(self, rng, c, final=False):
        if (seal := self.send("seal", c, "/seal", method="GET"))["status"] != 200:
            return False
        through = seal["reply"]["through"]
        after = 0 if final else min(through, rng.choice(self.snapshots[c][-100:]))
        while after < through:
            page = self.send(
                "history",
                c,
                f"/history?after={after}&through={through}",
                method="GET",
                patience=30,
                after=after,
                final=final,
                last=through,
            )
            if page["status"] != 200:
                return False
            after = page["reply"]["through"]
        return True

    # Archives

    def command(self, op, *arguments, seconds=150, **notes):
        environment = {
            **os.environ,
            "XDG_STATE_HOME": str(self.hosts.folder / "state"),
            "TIDELINE_KEY": self.recorder.secrets[self.operator_key],
            "TIDELINE_CA": str(self.recorder.authority),
            "RAYON_NUM_THREADS": "2",
            "TOKIO_WORKER_THREADS": "2",
            "TIDELINE_URL": ",".join(
                f"https://{node.address}:{node.port}" for node in random.sample(self.hosts.nodes, 3)
            ),
        }
        t0 = self.recorder.now()
        try:
            done = subprocess.run(
                [self.program, op, *map(str, arguments)],
                env=environment,
                capture_output=True,
                text=True,
                timeout=seconds,
            )
            outcome = {"exit": done.returncode, "output": done.stdout[-900:] + done.stderr[-900:]}
        except subprocess.TimeoutExpired as late:
            outcome = {
                "exit": None,
                "output": "killed: "
                + ((late.stdout or b"")[-900:] + (late.stderr or b"")[-900:]).decode(errors="replace"),
            }
        return self.recorder.note(op, t0=t0, **outcome, **notes)["exit"] == 0

    def back_up(self, rng, c, final=False):
        """A backup, perhaps killed. Then the archive is checked, and receipts are verified against it and
        in a package."""
        receipts = self.receipts[c][-rng.choice([30, 10**6]) :]
        whole = self.command(
            "backup",
            c,
            "--archive",
            self.archive,
            seconds=100 if final else rng.choice([rng.uniform(0.03, 0.5), 20, 20]),
            collection=c,
            final=final,
        )
        self.command("check-archive", c, "--archive", self.archive, collection=c)
        signers, file, package = (
            self.hosts.folder / name for name in ("signers.json", "receipt.json", "package")
        )
        if (
            whole
            and receipts
            and (listed := self.call("signers", self.any_node(), "GET", "/v1/signers", patience=3))["status"]
            == 200
        ):
            signers.write_text(json.dumps(listed["reply"]))
            for of, _, receipt in rng.sample(receipts, min(len(receipts), 12 if final else 2)):
                file.write_text(json.dumps(receipt))
                self.command(
                    "verify", file, "--archive", self.archive, "--signers", signers, of=of, collection=c
                )
                shutil.rmtree(package, ignore_errors=True)
                if (
                    self.is_new
                    and "scope_root" in receipt
                    and self.command(
                        "disclose",
                        file,
                        "-o",
                        package,
                        "--accept",
                        "--accept-contents",
                        "--include-privileged",
                        "--include-excluded",
                        "--with-attributes",
                        ",".join(ATTRIBUTES),
                        seconds=15,
                        of=of,
                        collection=c,
                        final=final,
                    )
                ):
                    if (listed := self.call("signers", self.any_node(), "GET", "/v1/signers", patience=3))[
                        "status"
                    ] == 200:  # It may have a newer key.
                        signers.write_text(json.dumps(listed["reply"]))
                        self.command(
                            "verify", package, "--signers", signers, of=of, collection=c, package=True
                        )
        return whole

    def archivist(self, rng):
        while not self.done.wait(rng.uniform(1, 5)):
            c = rng.choice(list(SIZES))
            if c not in self.closed and self.operator[c].acquire(blocking=False):
                self.restore(
                    rng, c
                ) if self.is_new and rng.random() < self.options.restores else self.back_up(rng, c)
                self.operator[c].release()

    def restore(self, rng, c):
        """Holds the clients back, and saves, drops and restores the collection. They must then notice
        nothing."""

        def surely(action):
            for _ in range(200):
                entry = self.send("drop", c, action, method="DELETE", node=self.any_node(True), patience=40)
                if code(entry) == "outcome_unknown" or entry["status"] == 0 and entry["sent"]:
                    time.sleep(12)  # It may still be on its way.
                if entry["status"] in (200, 404):
                    return
                time.sleep(0.3)

        with self.gate:
            self.closed.add(c)
        wait_for(lambda: not self.busy[c], 90)
        if self.command("backup", c, "--archive", self.archive, seconds=20, collection=c):
            self.recorder.note("dropping", collection=c)
            if c == "big":
                surely("/holds/h")
            surely("")
            shards = rng.choice([1, 2, 3, 5])

            def restored():
                self.command(
                    "restore",
                    c,
                    "--archive",
                    self.archive,
                    "--shards",
                    shards,
                    "--replicas",
                    self.options.replicas,
                    collection=c,
                )
                entry = self.send("describe", c, "", method="GET")
                return entry["status"] == 200 and not entry["reply"]["restoring"]

            if not self.recorder.note(
                "restored", collection=c, t0=self.recorder.now(), ok=bool(wait_for(restored, 120))
            )["ok"]:
                return
        self.closed.discard(c)

    def read_back(self, recovered):
        for c in SIZES:

            def settled(c=c):
                return (
                    (e := self.send("describe", c, "", method="GET"))["status"] == 200
                    and not e["reply"]["splitting"]
                    and not e["reply"]["erasing"]
                )

            ended = wait_for(settled, 90 * recovered)
            self.recorder.note(
                "settled",
                collection=c,
                ok=bool(ended),
                state=self.send("describe", c, "", method="GET")["reply"],
            )
        if recovered and self.options.closings:

            def scan():
                wait_for(
                    lambda: (
                        (e := self.send("describe", "hot2", "", method="GET"))["status"] == 200
                        and not e["reply"]["erasing"]
                    ),
                    60,
                )
                words = {
                    word.decode(): path
                    for node in self.hosts.nodes
                    for path, content in node.contents()
                    for word in re.findall(rb"zq[0-9a-f]{16}", content)
                }
                self.recorder.note("closed-disks", collection="hot2", words=words)

            self.closing(None, "hot2", scan)
        t0 = time.monotonic()
        for c in SIZES:
            for node in self.hosts.nodes[:6]:
                self.send(
                    "search",
                    c,
                    "/search",
                    {"k": 100_000, "include": ["text", "attributes", "vector"], "vector_encoding": "base64"},
                    node=node,
                    patience=30,
                )
                for n in range(15):
                    self.changes(self.rng, c, f"d{n}", node)
            wait_for(lambda c=c: self.witness(None, c, final=True), 30)
            if recovered:
                self.back_up(self.rng, c, final=True)
        if (
            recovered
            and self.several_receipts
            and (listed := self.call("signers", self.any_node(True), "GET", "/v1/signers"))["status"] == 200
        ):
            (signers := self.hosts.folder / "signers.json").write_text(json.dumps(listed["reply"]))
            for of, _, receipt, names in self.several_receipts[-4:] + self.rng.sample(
                self.several_receipts, min(8, len(self.several_receipts))
            ):
                (file := self.hosts.folder / "receipt.json").write_text(json.dumps(receipt))
                self.command(
                    "verify", file, "--archive", self.archive, "--signers", signers, of=of, names=names
                )
        if recovered:
            time.sleep(max(0, t0 + 15 - time.monotonic()))
            files = [item for node in self.hosts.nodes for item in node.contents()]
            files += [
                (f"archive/{path.name}", path.read_bytes())
                for path in self.archive.rglob("*")
                if path.is_file()
            ]
            self.recorder.note(
                "disks",
                words={
                    word.decode(): path
                    for path, content in files
                    for word in re.findall(rb"zq[0-9a-f]{16}", content)
                },
            )
