#!/usr/bin/env python3
"""What a corpus and a mix of searches need, from the costs that benchmarks/calibrate.py measured.

    benchmarks/capacity.py costs.json                     cores for 2 billion documents on 400 machines
    benchmarks/capacity.py costs.json --cores 32          machines, if each has 32 cores
    benchmarks/capacity.py costs.json --cores 2 --machines 10 --documents 1e6 --kinds vector   the highest rate

The mix is given as for `tideline bench`, and documents are like its own: 768 dimensions and 200 words.
docs/explanation/capacity.md explains the model, and says how well it predicted.
"""

import argparse
import itertools
import json
import math
from dataclasses import dataclass, replace
from pathlib import Path

# The classes that are measured. Rank fusion is a text search and a vector search.
KINDS, SCOPES, DEPTHS = ("text", "vector", "sum"), {"everywhere": 0, "one matter": 100}, (10, 1000, 10_000)
FUSION_WINDOW = 1000
# A search waits for its slowest machine, and more links share fewer packets. The only fitted number.
KEPT_BY_TEN_TIMES_THE_MACHINES = 0.7
MAX_MACHINES = MAX_CORES = 10_000

DISK_BYTES_A_DOCUMENT = 5_500
# Merges and the log of parts need room beside the segments.
DISK_HEADROOM = 1.5
# Codes, postings and columns, of every replica.
HOT_BYTES_A_DOCUMENT = 1_300
# The costs were measured with exact vectors in the page cache. One replica of each shard reads them.
VECTOR_BYTES = 3_072
PROCESS_BYTES = 1e9
FRAME_BYTES, HIT_BYTES, ANSWER_BYTES_A_HIT, WRITE_BYTES = 400, 20, 70, 11_000


@dataclass
class Load:
    documents: float
    machines: int
    shards_each: int = 1
    replicas: int = 3
    writes: float = 200
    kinds: str = "text=50,vector=30,sum=10,rrf=10"
    k: str = "10=80,100=15,1000=3,10000=2"
    in_one_matter: float = 50

    def mean(self, of):
        """Of a function of (kind, scope, k), for a search of the mix."""
        scopes = {"everywhere": 1 - self.in_one_matter / 100, "one matter": self.in_one_matter / 100}
        total = 0
        for (kind, a), (scope, b), (k, c) in itertools.product(shares(self.kinds), scopes.items(), shares(self.k)):
            sides, depth = (("text", "vector"), max(int(k), FUSION_WINDOW)) if kind == "rrf" else ((kind,), int(k))
            total += a * b * c * sum(of(side, scope, depth) for side in sides)
        return total


def shares(text):
    weights = {name: float(weight or 1) for name, _, weight in (it.partition("=") for it in text.split(","))}
    return [(name, weight / sum(weights.values())) for name, weight in weights.items()]


def quota(k, machines):
    """About as many hits as one machine keeps: see crates/cluster/protocol/src/quota.rs."""
    return min(k, k / machines + 4.2 * math.sqrt(k * (machines - 1)) / machines + 3)


def along(xs, ys, x):
    """Straight lines through the points, carried on at both ends."""
    at = sum(x > it for it in xs[1:-1])
    return ys[at] + (ys[at + 1] - ys[at]) * (x - xs[at]) / (xs[at + 1] - xs[at])


def search_ms(costs, load):
    """CPU of all machines. A search costs something once, and on each machine by its documents and its quota."""
    quotas, documents = [quota(k, costs["machines"]) for k in DEPTHS], load.documents / load.machines

    def machine_ms(kind, scope, k):
        by_depth = [along(costs["documents_each"], it, documents) for it in costs["class_ms"][f"{kind}, {scope}"]]
        measured = along(quotas, by_depth, max(quotas[0], quota(k, load.machines)))
        return (measured - costs["search_ms"]) / costs["machines"] + costs["extra_shard_ms"] * (load.shards_each - 1)

    return costs["search_ms"] + load.machines * load.mean(machine_ms)


def usable_share(costs):
    """How much of the cores those costs explain at a real highest rate. Bursts, tails and the kernel have the rest."""
    machines, busy = costs["machines"], []
    for documents, rate in zip(costs["documents_each"], costs["highest_rates"], strict=True):
        busy.append(rate * search_ms(costs, Load(documents * machines, machines)) + costs["writes"] * costs["write_ms"])
    return math.sqrt(math.prod(busy)) / (1000 * machines * costs["cores"])


def highest_rate(costs, load, cores):
    kept = KEPT_BY_TEN_TIMES_THE_MACHINES ** math.log10(load.machines / costs["machines"])
    ms_a_second = 1000 * cores * load.machines * usable_share(costs) * kept
    return (ms_a_second - load.writes * costs["write_ms"]) / search_ms(costs, load)


def print_needs(load, cores, rate):
    def asking_bytes(kind, _, k):
        return FRAME_BYTES + VECTOR_BYTES * (kind != "text") + HIT_BYTES * quota(k, load.machines)

    documents, mean_k = load.documents / load.machines, sum(int(k) * share for k, share in shares(load.k))
    memory = PROCESS_BYTES + documents * (load.replicas * HOT_BYTES_A_DOCUMENT + VECTOR_BYTES)
    shared_out = rate * ANSWER_BYTES_A_HIT * mean_k + load.writes * WRITE_BYTES * load.replicas
    network = rate * load.mean(asking_bytes) + shared_out / load.machines
    print(f"{rate:,.0f} searches a second on {load.machines:,} machines, and the voters. Each has:")
    print(f"  cores    {cores:g} ({cores * load.machines:,g} in all)")
    print(f"  memory   {memory / 1e9:,.1f} GB")
    print(f"  disk     {documents * load.replicas * DISK_BYTES_A_DOCUMENT * DISK_HEADROOM / 1e9:,.1f} GB")
    print(f"  network  {network * 8 / 1e6:,.0f} Mbit/s each way")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("costs", type=Path)
    parser.add_argument("--documents", type=float, default=2e9)
    parser.add_argument("--machines", type=int, help="with replicas")
    parser.add_argument("--cores", type=float, help="of a machine")
    parser.add_argument("--rate", type=float, default=1500, help="searches a second, unless both of those are given")
    for name in ("shards_each", "replicas", "writes", "kinds", "k", "in_one_matter"):
        default = getattr(Load, name)
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default, help=f"[{default}]")
    given = vars(parser.parse_args())
    costs, machines = json.loads(given.pop("costs").read_text()), given.pop("machines")
    cores, rate, load = given.pop("cores"), given.pop("rate"), Load(machines=machines or 400, **given)

    if machines and cores:
        return print_needs(load, cores, highest_rate(costs, load, cores))
    if cores:
        choices = ((replace(load, machines=it), cores) for it in range(costs["machines"], MAX_MACHINES))
    else:
        choices = ((load, it) for it in range(1, MAX_CORES))
    enough = next((it for it in choices if highest_rate(costs, *it) >= rate), None)
    return print_needs(*enough, rate) if enough else parser.exit(1, "no such cluster is enough\n")


if __name__ == "__main__":
    main()
