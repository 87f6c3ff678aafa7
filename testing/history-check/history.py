"""Records conditional writes, loads, patches, purges, all kinds of reads, splits and restores under
faults, and checks the record.

history.py PROGRAM --folder DIR [--seed N] [--seconds S] [--nodes N] [--faults a,b] [--small] [--zones]
[--disks ext4]
history.py --check RECORD [--self-test]
"""

import argparse
import os
import shutil
import sys
import time
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from history_load import SIZES, Clients
from promises_faults import USUAL, Faults, both_ways, down
from promises_hosts import Hosts
from promises_record import Recorder, load

NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
SETS = {
    "usual": [kind for kind in USUAL if kind not in ("overload", "burst")]
    + ["split"] * 5
    + ["cancel-split", "kill-voters", "nearly-full", "lose-zone", "rotate"],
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
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name in "small", "zones", "keep-disks", "self-test":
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
            clients.start()
            try:
                recovered = MoreFaults(hosts, clients, options).run()
            finally:
                clients.stop()
            clients.read_back(recovered)
        finally:
            hosts.close()
            recorder.close()
            shutil.rmtree(folder / "package", ignore_errors=True)
    from history_check import Check, self_test

    entries = load(options.check)
    return self_test(entries) if options.self_test else Check(entries).show()


if __name__ == "__main__":
    sys.exit(main())
