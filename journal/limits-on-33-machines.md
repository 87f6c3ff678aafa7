# Limits on 33 machines

This entry has only its question so far. The answer follows once the machines have run.

## The question

**On separate machines whose files are well beyond their memory, does a cluster hold 70% of its highest rate through a split, a bulk load, a dead node, a failing coordinator and one user's flood, and does it refuse what is beyond that rate?**

One machine can't answer it. Its nodes share a page cache, a disk and their cores, so a slowed node frees time for the others, and 33 busy nodes need 132 cores.
A split [collapsed on separate machines](a-day-on-thirty-machines.md), and never did so on one.

| trial | must be |
|---|---|
| A split that begins by itself | Under 1% of searches and writes miss, and it ends |
| A bulk load, also with one slow replica | Parts are bounded, and no other collection's write is refused |
| A slowed or lost leader or coordinator | Under 0.1% miss |
| A killed, paused or slowed machine with shards, and one that stays dead | The same. [On 48 machines](pilots-on-48-machines.md) 0.87% missed, where 0.9.0 had 0.04% |
| 1.1 times the highest rate | Under 1% are late, and 90% of the highest rate is served |
| One user's 600 deep searches, or batches | Under 1% of the others' searches miss |

We also look for searches that are refused while cores idle, as they were on the 48 machines.

Coordinators begin at 33 nodes, so that is the cluster: 27 machines of four cores with shards, and six that coordinate, of which five vote. Two more send the requests.
A ballast leaves each machine with shards 4 GiB for about 8 GB of files, and twice those in the split. The collection begins with 27 shards, and splits into 108.
Each trial follows a quiet window at the same rate, and stolen time is recorded, since the hosts vary.

It runs twice: first to find the causes, and then with the cures.
