# A split that pays for its time

All jobs of a split on one node pay together for their CPU time, their disk time and the bytes that they copy, with pauses.
Their share falls gradually from all to a tenth as that node's own scans, reads and syncs wait longer. Merges pay for the disk in the same way, and keep a quarter.

## The problem

[The earlier pauses](a-split-in-spare-time.md) left a collapse, which [one run](a-day-on-thirty-machines.md) had seen and nobody had traced. A model repeated it on 27 machines of four Zen 5 cores and 4 GiB, with 8.3 GB of files each and six coordinators.
At 1,000 searches a second, of a highest rate of 1,450, the split from 27 shards to 108 took 7 minutes and 17% of the searches missed.

| stage | missed | what a profile showed |
|---|---|---|
| Dividing | 0.15 to 0.3% | A fifth of the machine, at a low priority |
| Copying | 20 to 78% | The async threads went from 18% of the machine to 30%, in copies of memory, sockets and encryption. Searches' disk reads doubled. |

## The causes

| cause | cure |
|---|---|
| Only a coordinator knew that searches were queueing, and in a cluster of over 32 nodes the others coordinate nothing. | Each node measures the waits of its own scans, reads and syncs. |
| Most of a copy's CPU time is on the async threads and in the kernel, where no priority applies. The sender wasn't paced at all. | Each end is charged 3 ns for a byte. |
| Each job had its own tenth of a core, and a node ran a dozen. Waiting for the disk cost a job nothing. | One account for all jobs, which includes the disk. |
| The sender read each chunk from the disk on an async thread, also in a repair. | It reads on a blocking thread. |
| Every byte went through the page cache several times, and was synced 8 or 32 MiB at once. | While there are searches, a split reads and writes past the cache, and syncs each 2 MiB. |
| A child was opened at the priority of searches. | It has a low one. |

## Options

- **One rate of bytes.** A byte that is divided, one that is sent and one that is merged cost different amounts, and no node knows its disk's speed. So the least rate would be too high for one machine and too low for another.
- **Pause when a wait passes a threshold.** This was built first. With thousands of reads a second some always do, and between the pauses a copy runs at 400 MiB a second.
- **Wait for idle cores.** At 70% of the highest rate the machines were 75% busy, and at the highest only 85%, since shared scans get cheaper with the load.

## When a chore doesn't pause

An erasure waits for the running merge, and one that comes during a split waits for its child. So no chore pauses meanwhile, and a purge can cost searches their protection until that child is copied.
Nor does a split pause once the writes since its checkpoint are a third of what the log keeps, or it might never end.

## What the pauses gained, and what they didn't

Three nodes of one core had 1 GB of files each in control groups of 768 MiB, and a fourth coordinated. They got 230 searches and 20 writes a second; with the slower disk below, 300 had held and 400 had not.
Three shards were split into twelve. Each figure is from one run on a Zen 5 whose load was 60 to 160 on 32 cores, so only large differences mean anything, and the last run had the quietest machine.

| disk | program | split, s | missed during it | in the next 40 s |
|---|---|---|---|---|
| 20,000 reads and 250 MiB a second | Before | 56 | 20% | 3.6% |
| | With the pauses | 104 | 2.9% | 14% |
| | And a split's cached pages are read from the disk too, so that the kernel doesn't take them for wanted | 47 | 0.08% | 0.16% |
| 3,000 reads and 100 MiB a second | Before | 116 | 83% | 88% |
| | With the pauses, and even with 1 GiB | 330 | 72% | 85% |

**The pauses alone failed on the separate machines,** where 18% missed. In the last two minutes the median node did no work for the split, and still read the disk 2.5 times as often for its searches.
The children's codes and term tables are in memory beside the parents', and take 0.8 GiB from the page cache. The slow disk above shows the same: it serves 40 searches a second once their pages no longer fit.

Divisions also reserved a further gigabyte, as if they rewrote the whole parent. That held the nodes at the line above which no planes of codes are pinned.
A division now reserves for its share, and runs alone while searches need the cache.

**What is left** is to keep the children closed until the switch, or to switch one parent at a time. Neither was built.
