# Quick starts

A replica reads and checks only what it keeps in memory, on all cores, and then serves. It hashes its whole files behind that, and reports no checkpoint until it has.
A full replica starts in about 5 s instead of 34.

## The problem

A start hashed all 26 GB of a replica on one thread. It had to: files were mapped, so an unreadable block would have killed the process, and [format 1](segment-format-2.md) had no checksums for ranges.

## Results

5 million documents of the shape `embedding`, release builds, eight cores of an idle AMD EPYC, `benchmarks/footprint.py`. The time is until a count of all documents has been answered.
The files were dropped from the page cache first, but the virtual machine's host may have had them.

| | `c7f73982` | `073ab147` |
|---|---|---|
| Start | 34.3 s (once) | 4.5, 5.1 and 4.9 s |
| CPU | 25 s | 15 s |

A start reads about 1,030 bytes a document, or 5.2 GB. On a disk of 250 MB/s that is 21 s for a replica, where the old start needed 104.

## The options

| option | against it |
|---|---|
| Hash everything first, on all cores | Three replicas on that disk take five minutes, whatever the cores. |
| Leave it to the scrub | That takes over an hour, and meanwhile peers would trim writes on the word of unread files. |
| **Hash behind the start, and hold the reports back** | Purges and moves that need this replica's report wait for it: about twice the time that the disk needs to read the files. |

Over half of what a start reads is the postings, whose structure is checked so that no forged file can make a search panic. The manifest's hash of the directory could vouch for that check having been made once,
which would halve the time on a slow disk. I kept the check, since it also warms the cache with the short lists.

My first version read each file's postings whole for that check. On many threads that is gigabytes that nobody had reserved, so it streams them now. Files of format 1 are opened one at a time for the same reason.

A replica that one step of the hashing would cover, 16 MiB, is still hashed first. So is one that has met damage, or it would serve again at once from the same files.

The hash chain is still recomputed from every change's digest, on one thread, and the ids of later history are looked up in the older live segments. So a start reads about 50 bytes for each old version, though it keeps none.

At first `/readyz` didn't wait for the hashing. But a ready node is the promise that another disk may be lost, and a node with a flipped bit was ready until the hashing reached it.
So readiness waits too. The node answers searches meanwhile, but a load balancer or a rolling upgrade waits about twice the time that the disk needs to read the files.
