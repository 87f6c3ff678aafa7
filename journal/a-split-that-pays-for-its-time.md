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
