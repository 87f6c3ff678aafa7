#!/usr/bin/env python3
"""What a corpus needs to serve the default mix of `tideline bench`, with one shard and three replicas for each node.

    benchmarks/capacity.py                                  2 billion documents on 400 nodes, 1,500 searches a second
    benchmarks/capacity.py --documents 1e8 --nodes 40 --rate 500

Documents are like those of the shape `embedding`: 768 dimensions and 200 words. docs/explanation/scale.md says where
each number comes from, and how well the model has predicted.
"""

import argparse

# The CPU that a search takes on each node, at its highest rate on a Zen 3 and without cutoffs, is
# FULL_SHARD_MS x (documents in a shard / FULL_SHARD_DOCUMENTS) ^ GROWTH.
FULL_SHARD_DOCUMENTS = 5_000_000
# This is measured by full_shard.py. GROWTH and USABLE were fitted to clusters of an earlier release.
FULL_SHARD_MS = 5.17
# A larger shard's hits are rarer, so more of its documents are ruled out early.
GROWTH = 0.65
# The nodes' share of their machines at the highest rate. Bursts, the network and the slowest machine take the rest.
USABLE = 0.59
# The share of the highest rate to plan for, which leaves room for a machine to fail.
PLANNED = 0.7

REPLICAS = 3
FILE_BYTES = 5_200
HEAP_BYTES = 573
PROCESS_GB = 0.15
# Merges and the log of recent writes need room beside the files.
DISK_HEADROOM = 1.5


def search_ms(documents_each):
    return FULL_SHARD_MS * (documents_each / FULL_SHARD_DOCUMENTS) ** GROWTH


def highest_rate(documents_each, cores):
    return 1000 * cores * USABLE / search_ms(documents_each)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--documents", type=float, default=2e9)
    parser.add_argument("--nodes", type=int, default=400, help="with replicas; five voters come on top")
    parser.add_argument("--rate", type=float, default=1500, help="searches a second")
    options = parser.parse_args()
    each = options.documents / options.nodes
    held_gb = each * REPLICAS / 1e9
    heap_gb = PROCESS_GB + held_gb * HEAP_BYTES
    print(f"Each of {options.nodes} nodes needs, for {options.rate:,.0f} searches a second:")
    print(f"  cores   {options.rate / PLANNED / highest_rate(each, 1):.1f}, at {search_ms(each):.2f} ms a search")
    print(f"  memory  {heap_gb + held_gb * FILE_BYTES:.1f} GB, of which {heap_gb:.1f} are not cache")
    print(f"  disk    {held_gb * FILE_BYTES * DISK_HEADROOM:.1f} GB")


if __name__ == "__main__":
    main()
