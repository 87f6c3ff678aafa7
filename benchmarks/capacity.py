#!/usr/bin/env python3
"""What a corpus and a search rate need, for the default mix and corpus of `tideline bench`.

    benchmarks/capacity.py                                        2 billion documents, 1,500 a second
    benchmarks/capacity.py --documents 40e6 --machines 400 --cores 2

Every search visits every shard, so a machine's work for one search is a fixed part and a part for
each document. Writes are shared out among the machines. docs/scale.md says how well it predicted.
"""

import argparse
import math

# Core seconds at the highest rate, with the kernel, the network and the slack that bursts need. Fitted
# afterwards to 10, 100 and 400 machines of 2 cores, with 20,000 and with 100,000 documents each. The
# best machines that we had needed a third as much. A shard's part is its frames, those that it relays,
# its term statistics and its share of coordinating.
SECONDS_A_SHARD = 300e-6
SECONDS_A_DOCUMENT = 11.5e-9
# Of all machines together, merges included. From ten machines with 20 and with 200 writes a second.
SECONDS_A_WRITE = 25e-3
# A search waits for its slowest machine. Estimated from 10 and 100 machines at equal writes for each.
KEPT_BY_TEN_TIMES_THE_MACHINES = 0.92
# Packets cost a fixed budget, and frames pay by waiting: see crates/wire/src/pace.rs.
BATCHES_A_CORE_SECOND = 750
LONGEST_GAP_SECONDS = 0.02
GAPS_A_SEARCH = 6
# The queue that a burst leaves grows by this much for all of the rate.
QUEUE_SECONDS = 2

DISK_BYTES_A_DOCUMENT = 5_500
# Codes, postings and columns. Exact vectors and texts are read only for a search's last candidates.
HOT_BYTES_A_DOCUMENT = 1_300
PROCESS_BYTES = 1e9
# Merges and the log of parts need room beside the segments.
DISK_HEADROOM = 1.5
# Half of the searches carry a vector of 3 KB to each shard. The rest is hits, answers and writes.
NETWORK_BYTES_A_SHARD = 2_000
NETWORK_BYTES_A_SEARCH = 40_000


def highest_rate(documents, machines, cores, writes):
    gap = min(LONGEST_GAP_SECONDS, 2 * math.sqrt(machines) / (BATCHES_A_CORE_SECOND * cores))
    kept = KEPT_BY_TEN_TIMES_THE_MACHINES ** math.log10(machines / 10)
    kept *= 1 - GAPS_A_SEARCH * gap / QUEUE_SECONDS
    free_cores = cores - writes * SECONDS_A_WRITE / machines
    return free_cores * kept / (SECONDS_A_SHARD + SECONDS_A_DOCUMENT * documents / machines)


def cores_for(rate, documents, machines, writes):
    cores = 1
    while highest_rate(documents, machines, cores, writes) < rate:
        cores += 1
    return cores


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--documents", type=float, default=2e9)
    parser.add_argument("--machines", type=int, default=400, help="with one shard for each, and no voters")
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--rate", type=float, default=1500, help="searches a second")
    parser.add_argument("--writes", type=float, default=200, help="small writes a second")
    parser.add_argument("--cores", type=int, help="of a machine: also print the highest rate")
    given = parser.parse_args()

    cores = cores_for(given.rate, given.documents, given.machines, given.writes)
    held = given.documents / given.machines * given.replicas
    sent = given.rate * (NETWORK_BYTES_A_SHARD + NETWORK_BYTES_A_SEARCH / given.machines)
    print(f"each of {given.machines} machines, for {given.rate:,.0f} searches a second:")
    print(f"  cores    {cores} ({cores * given.machines:,} in all)")
    print(f"  memory   {(PROCESS_BYTES + held * HOT_BYTES_A_DOCUMENT) / 1e9:,.1f} GB")
    print(f"  disk     {held * DISK_BYTES_A_DOCUMENT * DISK_HEADROOM / 1e9:,.1f} GB")
    print(f"  network  {sent * 8 / 1e6:,.0f} Mbit/s each way")
    if given.cores:
        rate = highest_rate(given.documents, given.machines, given.cores, given.writes)
        print(f"with {given.cores} cores each, the highest rate is {rate:,.0f} a second")


if __name__ == "__main__":
    main()
