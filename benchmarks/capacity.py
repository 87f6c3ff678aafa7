#!/usr/bin/env python3
"""What a corpus needs to serve a mix of ranked searches, with three replicas of each shard.

    benchmarks/capacity.py                                  2 billion documents on 400 nodes, 1,500 searches a second
    benchmarks/capacity.py --documents 2.5e8 --passages 7   mail that is cut into passages
    benchmarks/capacity.py --kinds text=9,vector=1 --k 50=1 --in-one-matter 99 --matter-documents 1e5

Documents are like those of the shape `embedding`: 200 words, and vectors of 768 dimensions. The mix is written as for
`tideline bench`. docs/explanation/scale.md says where each number comes from, and how well the model has predicted.
"""

import argparse
from dataclasses import dataclass

# A node's CPU for the messages of a search.
MESSAGES_MS = 0.15
# Its CPU for a top 10 when passes are full: once, and for each million documents. True is for a filter on one matter.
SCAN_MS = {
    ("text", False): (0.14, 0.16),
    ("text", True): (0.11, 0.036),
    ("vector", False): (0.48, 0.67),
    ("vector", True): (0.31, 0.155),
    ("sum", False): (0.48, 1.15),
    ("sum", True): (0.62, 0.145),
}
# The share of a vector search's time which each further vector of a document takes again.
SWEEP_SHARE = 0.56
# Returning vector hits costs a node this much for the first, and grows with this power of their number.
HIT_MS = 0.26
HIT_POWER = 0.63
FUSION_WINDOW = 1000
# The CPU of all nodes for one small write, and of a coordinator for each shard that a search asks.
WRITE_MS = 40
COORDINATOR_MS = 0.0125

# A saturated machine's time that goes to the network outside the node, and to waiting for slower machines.
NETWORK_SHARE = 0.04
WAITING_SHARE = 0.11
# One second in five has this many times the mean rate. Its backlog may delay searches by so long.
BURST = 1.5
BACKLOG_SECONDS = 0.2

REPLICAS = 3
SHARDS_A_NODE = 4
# For each document of a replica: its files, and the least memory that it is served with, page cache included.
FILE_BYTES = 5_170
LEAST_MEMORY_BYTES = 1_074
# The same for each further vector of a document.
PASSAGE_FILE_BYTES = 3_900
PASSAGE_MEMORY_BYTES = 430
# Merges and the log of recent writes need room beside the files.
DISK_HEADROOM = 1.5
GIB = 1 << 30


def shares(text: str) -> dict[str, float]:
    weights = {name: float(weight) for name, weight in (part.split("=") for part in text.split(","))}
    return {name: weight / sum(weights.values()) for name, weight in weights.items()}


@dataclass
class Mix:
    kinds: dict[str, float]
    k: dict[str, float]
    passages: float

    def node_ms(self, documents: float, nodes: float, is_filtered: bool) -> float:
        """The mean CPU on each of the nodes that scan those documents between them."""
        millions = documents / nodes / 1e6

        def scan_ms(kind: str) -> float:
            once, each = SCAN_MS[kind, is_filtered]
            return once + each * millions * (1 if kind == "text" else 1 + (self.passages - 1) * SWEEP_SHARE)

        def hits_ms(least: int) -> float:
            return float(sum(it * HIT_MS * (max(int(k), least) / nodes) ** HIT_POWER for k, it in self.k.items()))

        costs = {
            "text": scan_ms("text"),
            "vector": scan_ms("vector") + hits_ms(1),
            "sum": scan_ms("sum") + hits_ms(1),
            "rrf": scan_ms("text") + scan_ms("vector") + hits_ms(FUSION_WINDOW),
        }
        return MESSAGES_MS + sum(share * costs[kind] for kind, share in self.kinds.items())


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--documents", type=float, default=2e9)
    parser.add_argument("--nodes", type=int, default=400, help="with replicas; coordinators come on top")
    parser.add_argument("--cores", type=float, default=4, help="of each, for which the highest rate is given")
    parser.add_argument("--passages", type=float, default=1, help="vectors a document; mail has about 7")
    parser.add_argument("--rate", type=float, default=1500, help="searches a second")
    parser.add_argument("--writes", type=float, default=200, help="small ones a second")
    parser.add_argument("--kinds", type=shares, default="text=50,vector=30,sum=10,rrf=10")
    parser.add_argument("--k", type=shares, default="10=80,100=15,1000=3,10000=2")
    parser.add_argument("--in-one-matter", type=float, default=50, help="percent of the searches")
    parser.add_argument(
        "--matter-documents",
        type=float,
        help="of a searched matter, if each has a collection; by default they share one",
    )
    parser.add_argument("--slower", type=float, default=1, help="times the CPU; crowded Zen 4 machines took 1.6")
    parser.add_argument("--stolen", type=float, default=6, help="percent of the cores that virtual machines lose")
    parser.add_argument("--lost-nodes", type=int, default=1, help="that may fail at this rate; a zone has a third")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    mix, nodes = Mix(options.kinds, options.k, options.passages), options.nodes
    in_matter, shards = options.in_one_matter / 100, nodes * SHARDS_A_NODE
    if options.matter_documents:
        matter_nodes = max(1, nodes * options.matter_documents / options.documents)
        matter_ms = matter_nodes * mix.node_ms(options.matter_documents, matter_nodes, is_filtered=False)
        shards = (1 - in_matter) * shards + in_matter * matter_nodes * SHARDS_A_NODE
    else:
        matter_ms = nodes * mix.node_ms(options.documents, nodes, is_filtered=True)
    search_ms = in_matter * matter_ms + (1 - in_matter) * nodes * mix.node_ms(options.documents, nodes, False)
    search_ms *= options.slower

    peak_ms, writing_ms = search_ms * BURST / (1 + BACKLOG_SECONDS), options.writes * WRITE_MS
    usable = 1 - NETWORK_SHARE - WAITING_SHARE - options.stolen / 100
    # The CPU ms that the cluster gains each second, if every node has one more core.
    core_ms = 1000 * usable * (nodes - options.lost_nodes)

    def held_gib(document_bytes: int, passage_bytes: int) -> float:
        return float(options.documents * REPLICAS * (document_bytes + (mix.passages - 1) * passage_bytes) / nodes / GIB)

    print(f"A search takes {search_ms / nodes:.2f} ms of each node.")
    print(f"For {options.rate:,.0f} searches a second, each of {nodes} nodes needs:")
    print(f"  cores   {(options.rate * peak_ms + writing_ms) / core_ms:.1f}")
    print(f"  memory  at least {held_gib(LEAST_MEMORY_BYTES, PASSAGE_MEMORY_BYTES):.1f} GiB")
    print(f"  disk    {held_gib(FILE_BYTES, PASSAGE_FILE_BYTES) * DISK_HEADROOM:.0f} GiB")
    print(f"The coordinators need {options.rate * BURST * shards * COORDINATOR_MS / 1000 / usable:.0f} cores in all.")
    highest = max(0, options.cores * core_ms - writing_ms) / peak_ms
    print(f"Nodes of {options.cores:g} cores would hold {highest:,.0f} searches a second.")


if __name__ == "__main__":
    main()
