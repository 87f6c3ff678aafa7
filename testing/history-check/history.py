"""Records conditional writes, loads, patches, purges, all kinds of reads, splits and restores under
faults, and checks the record.

history.py PROGRAM --folder DIR [--seed N] [--seconds S] [--nodes N] [--faults a,b] [--small] [--zones]
[--disks ext4]
history.py --check RECORD [--self-test]
"""

import argparse
import os
import shutil
import signal
import sys
import threading
import time
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from history_load import SIZES, Clients
from promises_faults import USUAL, Faults, both_ways, down
from promises_hosts import Hosts, wait_for
from promises_record import Recorder, load
from second_site import SecondSite

NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
SETS = {
    "usual": [kind for kind in USUAL if kind not in ("overload", "burst")]
    + ["split"] * 5
    + ["cancel-split", "kill-voters", "nearly-full", "lose-zone", "rotate", "slow", "slow"],
    "mild": [
        "kill",
        "kill-leader",
        "terminate",
        "pause",
        "pause-leader",
        "partition",
        "reset-links",
        "drain",
        "split",
        "split",
        "cancel-split",
        "more-replicas",
        "rotate",
        "slow",
    ],
    "none": [],
}


class MoreFaults(Faults):
    def ask(self, rng, method, action, body):
        c = rng.choice(list(SIZES))

        def work():
            now = self.load.send("describe", c, "", method="GET", patience=3)
            if now["status"] == 200 and (sent := body(now["reply"])) is not False:
                return (
                    self.load.send("operate", c, action, sent, method, patience=5)["status"] == 200
                    and self.hosts.nodes[:1]
                )

        return self.load.within(c, work)

    def split(self, rng):
        return self.ask(
            rng,
            "PUT",
            "/shards",
            lambda now: (
                now["shards"] <= max(9, self.options.nodes // 2)
                and {"shards": now["shards"] * rng.choice([2, 2, 3])}
            ),
        )

    def cancel_split(self, rng):
        self.split(rng)
        time.sleep(rng.choice([0, 0.1, 0.5]))
        return self.ask(rng, "DELETE", "/split", lambda _: None)

    def more_replicas(self, rng):
        if self.options.nodes > self.options.replicas:
            self.replicas = self.options.replicas + 1
            return self.ask(rng, "PUT", "/replicas", lambda _: {"replicas": self.replicas})

    def one_failure(self):
        if self.options.replicas >= 3:  # Fewer aren't promised to outlast one.
            super().one_failure()

    def rotate(self, _):
        return self.operate("POST", "/v1/signers/rotate", seconds=1) and self.hosts.nodes[:1]

    def kill_voters(self, rng):
        return self.kill(rng, self.voters(rng))

    def lose_zone(self, rng):
        zone = rng.randrange(3)
        lost = [node for node in self.hosts.nodes if int(node.name[1:]) % 3 == zone]
        return self.hold(
            rng,
            lost,
            rng.choice(
                [down(lost), self.hosts.cut(both_ways(lost, [n for n in self.hosts.nodes if n not in lost]))]
            ),
        )

    def slow(self, rng):
        """A node gets a quarter of its time, so the rota deals its shards to others."""
        nodes, end = self.some(rng), time.monotonic() + rng.uniform(3, 8)
        while time.monotonic() < end:
            for number, seconds in (signal.SIGSTOP, 0.03), (signal.SIGCONT, 0.01):
                for node in nodes:
                    with node.lock:
                        if node.process and not node.pauses:
                            node.process.send_signal(number)
                time.sleep(seconds)
        return nodes

    def add_node(self, rng):
        return self.load.is_new and super().add_node(rng)

    def upgrade(self):
        """One node at a time, amid the faults. The first goes back once."""
        nodes, new, old = self.shuffled(self.rng), self.options.program, self.options.upgrade_from
        steps = [
            (nodes[0], new),
            (nodes[1], new),
            (nodes[0], old),
            *((node, new) for node in [*nodes[2:], nodes[0]]),
        ]
        for node, program in steps:
            if self.load.done.wait(self.options.seconds * 0.5 / len(steps)):
                return
            self.load.program = new
            with down([node], signal.SIGTERM):
                node.program = program
            wait_for(lambda node=node: self.hosts.is_ready(node), 60)
        self.hosts.program = new
        version = wait_for(lambda: self.hosts.status().get("version") == 7, 120)
        self.recorder.note("upgraded", ok=bool(version))
        self.load.is_new = bool(version)

    def nearly_full(self, rng):
        node = rng.choice(self.hosts.nodes)
        node.fill(rng.choice([50, 70, 130, 170, 200]) << 20)
        time.sleep(rng.uniform(5, 12))
        node.make_room()
        return [node]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", nargs="?", type=os.path.abspath)
    for name, default in {
        "seed": 1,
        "seconds": 60,
        "nodes": 5,
        "replicas": 3,
        "faults": "usual",
        "disks": "tmpfs",
        "memory-limit": "2GiB",
        "pace": 1.0,
        "folder": "",
        "check": "",
        "restores": 0.2,
        "purge-pause": 1.5,
        "documents": SIZES["big"],
        "dimensions": 24,
        "bulk": 0,
        "shards": 0,
        "families": 60,
        "closings": 12.0,
        "upgrade-from": "",
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name in "small", "second-site", "zones", "keep-disks", "self-test":
        parser.add_argument(f"--{name}", action="store_true")
    options = parser.parse_args()
    named = [kind for name in options.faults.split(",") for kind in SETS.get(name, [name])]
    options.faults = [kind for kind in named if not kind.startswith("-") and f"-{kind}" not in named]
    if not options.check:
        if os.getpid() != 1:
            os.execvp(NAMESPACES[0], [*NAMESPACES, sys.executable, *sys.argv])
        (folder := Path(options.folder).resolve()).mkdir(parents=True)
        options.check, recorder = folder / "record.jsonl.gz", Recorder(folder / "record.jsonl.gz")
        hosts = Hosts(options, folder, recorder)
        try:
            (clients := Clients(hosts, options)).prepare()
            second = options.second_site and SecondSite(clients, MoreFaults)
            clients.start()
            faults = MoreFaults(hosts, clients, options)
            if options.upgrade_from:
                threading.Thread(target=faults.upgrade, daemon=True).start()
            try:
                recovered = faults.run()
            finally:
                clients.stop()
            clients.read_back(recovered)
            if second:
                second.finish()
        finally:
            hosts.close()
            recorder.close()
            shutil.rmtree(folder / "package", ignore_errors=True)
    from history_check import Check, self_test

    entries = load(options.check)
    return self_test(entries) if options.self_test else Check(entries).show()


if __name__ == "__main__":
    sys.exit(main())
