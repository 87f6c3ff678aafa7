"""A second cluster with faults of its own, which follows the first one's archive and is promoted at the end."""

import copy
import json
import random
import threading
import time

from history_load import SIZES, Clients
from promises_hosts import Hosts, wait_for


class SecondSite(Clients):
    operator_key = "root"

    def __init__(self, first, faults):
        options = copy.copy(first.options)
        options.nodes, options.seed, options.zones, options.upgrade_from = 3, options.seed + 10**6, False, ""
        not_here = ("split", "cancel-split", "more-replicas", "add-node", "remove-node", "zombie")
        options.faults = [kind for kind in options.faults if kind not in not_here]
        (folder := first.hosts.folder / "second").mkdir()
        super().__init__(Hosts(options, folder, first.recorder.beside()), options)
        self.first, self.signers, self.ended, self.seen = (
            first,
            folder / "first-signers.json",
            threading.Event(),
            {c: [] for c in SIZES},
        )
        wait_for(
            lambda: (
                self.call("found", self.hosts.nodes[0], "POST", "/v1/cluster/found", key="root")["status"]
                in (200, 409)
            ),
            120,
        )
        wait_for(lambda: all(map(self.hosts.is_ready, self.hosts.nodes)), 120)
        self.recorder.secrets.update(
            {
                name: secret
                for name, secret in first.recorder.secrets.items()
                if name not in ("root", "monitor")
            }
        )
        self.insist(lambda: self.send("create", "probe2", "", {"shards": 2}, "PUT", key="root"))
        first.command("backup", "--archive", first.cold, "--with-access", collection=None)
        first.more_clients += [(self.look, 0.15)] * 2 + [(self.look_again, 0.3), (self.try_to_write, 1)]
        self.faults = faults(self.hosts, self, options)
        self.threads = [
            threading.Thread(target=task, daemon=True) for task in (self.faults.run, self.ship, self.follow)
        ]
        for thread in self.threads:
            thread.start()

    def is_served_by(self, node):
        return all(
            self.send("probe", "probe2", action, body, node=node, patience=5, key="root")["status"] == 200
            for action, body in [("/write", {"upsert": [{"id": "p"}]}), ("/search", {})]
        )

    def ship(self):
        """The supervisor of `backup --every`, which is killed again and again."""
        while not self.ended.is_set():
            self.first.command(
                "backup",
                "--archive",
                self.first.cold,
                "--every",
                "1s",
                "--with-access",
                seconds=random.uniform(0.3, 12),
                shipped=True,
                collection=None,
            )

    def list_signers(self):
        if (
            listed := self.first.call("signers", self.first.any_node(True), "GET", "/v1/signers", patience=3)
        )["status"] == 200:
            self.signers.write_text(json.dumps(listed["reply"]))

    def follow(self):
        while not self.ended.is_set():
            self.list_signers()
            self.command(
                "restore",
                "--archive",
                self.first.cold,
                "--follow",
                "--every",
                "1s",
                "--with-access",
                "--signers",
                self.signers,
                seconds=random.uniform(0.3, 12),
            )
            time.sleep(0.2)

    def look(self, rng, c):
        body = self.first.query(rng, c, key := rng.choice(["admin", "admin", "filtered", "scoped"]))
        if "_written" in json.dumps(body):  # Its bound may be a number that has yet to arrive.
            return
        if key == "admin" and self.seen[c] and rng.random() < 0.3:
            body["snapshot"] = rng.choice(self.seen[c][-50:])
        if (entry := self.send("follower", c, "/search", body, key=key))["status"] == 200:
            self.seen[c].append(entry["reply"]["snapshot"])

    def look_again(self, rng, c):
        if self.first.receipts[c]:
            of, _, receipt = rng.choice(self.first.receipts[c][-rng.choice([50, 200]) :])
            self.call(
                "follower-rerun",
                self.any_node(),
                "POST",
                "/v1/rerun",
                {"receipt": receipt},
                of=of,
                collection=c,
            )

    def try_to_write(self, rng, c):
        action, body = rng.choice(
            [
                ("/write", {"upsert": [{"id": "d0"}]}),
                ("/purge", {"ids": ["d1"]}),
                ("/load", {"documents": [{"id": "new"}]}),
            ]
        )
        self.send("follower-write", c, action, body)

    def step(self, what, ok):
        return self.recorder.note("step", what=what, ok=bool(ok))["ok"]

    def finish(self):
        """The first site is idle. The second must catch up, and be promoted although a node and the command die."""
        self.threads[0].join()
        last = {
            c: self.first.insist(lambda c=c: self.first.send("describe", c, "", method="GET"))["reply"][
                "snapshot"
            ]
            for c in SIZES
        }

        def has(c):
            entry = self.send("follower", c, "/search", {"k": 3})
            return entry["status"] == 200 and entry["reply"]["snapshot"] >= last[c]

        caught_up = all(self.step(f"{c} catches up", wait_for(lambda c=c: has(c), 90)) for c in SIZES)
        self.ended.set()
        for thread in self.threads:
            thread.join()
        if caught_up:
            self.list_signers()
            words, rng = ["collection", "promote", "--all", "--signers", self.signers], self.rng
            (
                fault := threading.Thread(target=self.faults.kill, args=[rng, [self.faults.leader(rng)]])
            ).start()
            self.command(*words, seconds=rng.uniform(0.05, 1))
            self.step("the promotion ends", wait_for(lambda: self.command(*words, seconds=60), 90))
            fault.join()
            for c in SIZES:
                body = {
                    "k": 100_000,
                    "include": ["text", "attributes", "vector"],
                    "vector_encoding": "base64",
                }
                self.step(
                    f"{c} is listed", self.insist(lambda c=c: self.send("promoted", c, "/search", body), 30)
                )
                write = {"upsert": [{"id": "new"}], "idempotency_key": "after"}
                written = self.insist(lambda c=c: self.send("after", c, "/write", write), 30)
                self.step(
                    f"{c} takes a write with a new number",
                    written and written["reply"]["snapshot"] > max(last.values()),
                )
                self.first.insist(
                    lambda c=c: self.first.send(
                        "after", c, "/write", {"delete": ["d0"], "upsert": [{"id": "lost"}]}
                    ),
                    30,
                )
            self.step(
                "the first site's backup fails",
                not self.first.command("backup", "--archive", self.first.cold, collection=None),
            )
        self.hosts.close()
