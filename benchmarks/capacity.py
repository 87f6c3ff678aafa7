#!/usr/bin/env python3
"""What a corpus needs to serve the default mix of `tideline bench`, with three replicas of each shard.

    benchmarks/capacity.py                                  2 billion documents on 400 nodes, 1,500 searches a second
    benchmarks/capacity.py --documents 2.5e8 --nodes 200 --shards 400 --memory-gib 16
    benchmarks/capacity.py --documents 2.5e8 --passages 7   mail that is cut into passages

Documents are like those of the shape `embedding`: 200 words, and vectors of 768 dimensions.
docs/explanation/scale.md says where each number comes from, and how well the model has predicted.
"""

import argparse
from dataclasses import dataclass
from itertools import pairwise

# Documents in one shard of 400, and the CPU of a search on it with cutoffs. The last is from a shard by itself, and
# the others from clusters. Straight lines join them.
SCAN_MS = [(0, 0.07), (300_000, 0.35), (625_000, 0.72), (5_000_000, 3.29)]
# The share of that time which each further vector of a document takes again.
SWEEP_SHARE = 0.56
# What a search costs each node in messages, and in its share of the coordination.
FAN_OUT_MS = 0.17
# How often a search reads a shard's files if they don't fit in memory, and the CPU of each read.
READS = 1.5
READ_MS = 0.026
# The nodes' share of their machines at the highest rate. Bursts, the network and the slowest machine take the rest.
USABLE = 0.45
# The share of the highest rate to plan for, which leaves room for a machine to fail.
PLANNED = 0.7

REPLICAS = 3
# For each document of a replica: its files, and the least memory that it is served with, page cache included.
FILE_BYTES = 5_170
LEAST_MEMORY_BYTES = 1_074
# The same for each further vector of a document.
PASSAGE_FILE_BYTES = 3_900
PASSAGE_MEMORY_BYTES = 430
# Merges and the log of recent writes need room beside the files.
DISK_HEADROOM = 1.5
GIB = 1 << 30


def scan_ms(documents: float) -> float:
    lines = list(pairwise(SCAN_MS))
    (small, small_ms), (large, large_ms) = next((line for line in lines if documents <= line[1][0]), lines[-1])
    return small_ms + (documents - small) * (large_ms - small_ms) / (large - small)


@dataclass
class Node:
    """One node's share of the shards that each search scans. It holds REPLICAS times as much."""

    documents: float
    shards: float
    memory_gib: float
    passages: float

    def held_gib(self, document_bytes: int, passage_bytes: int) -> float:
        return self.documents * REPLICAS * (document_bytes + (self.passages - 1) * passage_bytes) / GIB

    def files_gib(self) -> float:
        return self.held_gib(FILE_BYTES, PASSAGE_FILE_BYTES)

    def least_memory_gib(self) -> float:
        return self.held_gib(LEAST_MEMORY_BYTES, PASSAGE_MEMORY_BYTES)

    def reads(self) -> float:
        is_cached = self.memory_gib >= self.files_gib() + self.least_memory_gib()
        return 0 if is_cached else self.shards * READS

    def search_ms(self) -> float:
        shard_ms = scan_ms(self.documents / self.shards) * (1 + (self.passages - 1) * SWEEP_SHARE)
        return FAN_OUT_MS + self.shards * shard_ms + self.reads() * READ_MS

    def highest_rate_per_core(self) -> float:
        return 1000 * USABLE / self.search_ms()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--documents", type=float, default=2e9)
    parser.add_argument("--nodes", type=int, default=400, help="with replicas; five voters come on top")
    parser.add_argument("--shards", type=int, help="by default one for each node")
    parser.add_argument("--memory-gib", type=float, default=16, help="of a node")
    parser.add_argument("--passages", type=float, default=1, help="vectors a document; mail has about 7")
    parser.add_argument("--rate", type=float, default=1500, help="searches a second")
    options = parser.parse_args()
    nodes, rate = options.nodes, options.rate
    node = Node(options.documents / nodes, (options.shards or nodes) / nodes, options.memory_gib, options.passages)
    per_core = node.highest_rate_per_core()
    print(f"A search takes {node.search_ms():.2f} ms of each node. The highest rate is {per_core:.0f} times its cores.")
    print(f"Each of {nodes} nodes needs, for {rate:,.0f} searches a second:")
    print(f"  cores   {rate / PLANNED / per_core:.1f}")
    print(f"  memory  at least {node.least_memory_gib():.1f} GiB")
    print(f"  disk    {node.files_gib() * DISK_HEADROOM:.0f} GiB")
    print(f"  reads   {rate * node.reads():,.0f} a second, once its cache is warm")


if __name__ == "__main__":
    main()
