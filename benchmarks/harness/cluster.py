"""A cluster on the small machines of machines.py, loaded with a corpus, and its highest rate."""

import argparse
import os
import re
import time
from pathlib import Path

from harness.machines import Machine, address
from harness.rig import CHECKPOINT_SECONDS, ROOT, local_cluster, output, pinned, wait_until_ready

# Of the highest rate, before anything goes wrong.
LOAD_SHARE = 0.7
PORT = 7700


class Cluster:
    def __init__(self, options, folder, stack):
        self.options, self.folder = options, folder
        voters = 5 if options.voters_apart else 3
        apart = voters * options.voters_apart
        self.is_new = not (folder / "authority.key").exists()
        hosts = [f"{address(n)}:{PORT}" for n in range(apart + options.nodes)]
        nodes = stack.enter_context(local_cluster(options.program, folder, hosts, apart, voters))
        # A sixteenth of the cores sends the load, and as many are for voters that hold no replicas.
        cores = sorted(os.sched_getaffinity(0))
        few = max(1, len(cores) // 16)
        self.load_cores, voter_cores = cores[:few], cores[few : few * (1 + bool(apart))]
        cores = cores[few + len(voter_cores) :]
        # What a machine leaves unused is no use to the others.
        self.share = 1 / -(-options.nodes // len(cores))
        places = [(voter_cores[n % few], 1) for n in range(apart)]
        places += [(cores[n % len(cores)], self.share) for n in range(options.nodes)]
        self.machines = [
            stack.enter_context(Machine(n, nodes[n], core, share, round(options.mbits * share)))
            for n, (core, share) in enumerate(places)
        ]
        self.voters, others = self.machines[:voters], self.machines[voters:]
        self.victim = others[len(others) // 2]
        self.doors = [machine for machine in others if machine is not self.victim]

    def start(self):
        for machine in self.machines:
            machine.start()
        wait_until_ready(machine.node for machine in self.machines)
        if self.is_new:
            output(self.bench("--shards", self.options.nodes, "--load-only", "0/1"))
            time.sleep(CHECKPOINT_SECONDS)
        for machine in self.machines:
            machine.limit(machine.share)

    def corpus(self):
        return [self.options.program, "bench", "--documents", str(self.options.documents * self.options.nodes)]

    def bench(self, *arguments):
        return pinned(
            self.load_cores, *self.corpus(), "--url", ",".join(door.node.url for door in self.doors), *arguments
        )

    def traffic(self, *arguments, has_writes=True):
        writes, stream = self.options.writes * has_writes, int(time.time()) % 60_000
        return self.bench("--skip-load", "--writes", writes, "--class-ms", 0, "--stream", stream, *arguments)

    def highest_rate(self):
        report = output(self.traffic("--checks", 0, "--cores", round(self.share * self.options.nodes)))
        print(*re.findall(r"^offered.*", report, re.M), sep="\n")
        return max(map(float, re.findall(r"^offered +([\d.]+).* pass", report, re.M)))

    def leader(self):
        """From the logs, since a request for the cluster's state would connect its node to all others."""

        def last_term(voter):
            terms = re.findall(r"leading the log.*term=(\d+)", (voter.folder / "log").read_text())
            return max(map(int, terms), default=0)

        return max(self.voters, key=last_term)


def cluster_options(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tideline")
    parser.add_argument("--nodes", type=int, default=9, help="machines with replicas, and shards")
    parser.add_argument("--documents", type=int, default=10_000, help="for each shard")
    parser.add_argument("--voters-apart", action="store_true", help="five more machines, in place of three of those")
    parser.add_argument("--mbits", type=int, default=1000, help="a link's speed, for each core of its machine")
    parser.add_argument("--writes", type=int, default=200, help="a second")
    parser.add_argument("--highest", type=float, help="the highest rate, if an earlier run has found it")
    parser.add_argument("--data", type=Path, help="keeps the cluster and the record, for use again")
    return parser
