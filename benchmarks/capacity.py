#!/usr/bin/env python3
"""What a corpus and a search rate need, for the default mix and corpus of `tideline bench`.

    benchmarks/capacity.py                                        2 billion documents, 1,500 a second
    benchmarks/capacity.py --documents 20e6 --machines 400 --cores 2

Every search visits every shard, so a machine's work for one search is a fixed part and a part for
each document. With small shards on 400 machines it was too hopeful: see docs/scale.md.
"""

import argparse

# Node CPU on each machine for one search at the highest rate, where sweeps are shared. Fitted to ten
# 2-core machines with 10,000 and with 40,000 documents each, and 200 small writes a second.
FIXED_SECONDS = 226e-6
SECONDS_A_DOCUMENT = 7.5e-9
# Of a machine's cores at that rate. The rest goes to bursts, the network's tunnels and uneven machines.
USABLE_SHARE = 0.58
DISK_BYTES_A_DOCUMENT = 5_900
# Codes, postings and columns. Exact vectors and texts are read only for a search's last candidates.
HOT_BYTES_A_DOCUMENT = 1_300
PROCESS_BYTES = 1e9
# Merges and the log of parts need room beside the segments.
DISK_HEADROOM = 1.5
# Half of the searches carry a vector of 3 KB to the machine.
NETWORK_BYTES_A_SEARCH = 2_500


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--documents", type=float, default=2e9)
    parser.add_argument("--machines", type=int, default=400, help="with one shard for each")
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--rate", type=float, default=1500, help="searches a second")
    parser.add_argument("--cores", type=int, help="of a machine: also print the highest rate")
    given = parser.parse_args()

    documents = given.documents / given.machines
    seconds, held = FIXED_SECONDS + SECONDS_A_DOCUMENT * documents, documents * given.replicas
    cores = given.rate * seconds / USABLE_SHARE
    print(f"each of {given.machines} machines, for {given.rate:,.0f} searches a second:")
    print(f"  cores    {cores:,.1f} ({cores * given.machines:,.0f} in all)")
    print(f"  memory   {(PROCESS_BYTES + held * HOT_BYTES_A_DOCUMENT) / 1e9:,.1f} GB")
    print(f"  disk     {held * DISK_BYTES_A_DOCUMENT * DISK_HEADROOM / 1e9:,.1f} GB")
    print(f"  network  {given.rate * NETWORK_BYTES_A_SEARCH * 8 / 1e6:,.0f} Mbit/s each way")
    if given.cores:
        rate = given.cores * USABLE_SHARE / seconds
        print(f"with {given.cores} cores each, the highest rate is {rate:,.0f} a second")


if __name__ == "__main__":
    main()
