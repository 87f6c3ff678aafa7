# Commit notes

A write is acknowledged only after a majority of each shard's replicas have synced a note of its commit, beside its part.
A node whose notes the log doesn't explain stops the cluster, and a salvage takes the writes that a checkpoint or a note names and only lists the rest.
This costs a small write one more round trip and sync, about a fifth more latency and CPU, and we keep it.

## The problem

A client was answered as soon as the log had the commit. The replicas had only parts, and a part says neither whether it was committed nor when.
If the logs and all marks went back by a moment, a disk was bit for bit that of a node which had stopped with a write in flight.
Release 0.6.0 therefore kept such *unclaimed* parts for 30 days, within a budget, and handed them over in moves if it could.
Its salvage guessed from the order of parts on the disks which of them were saved writes, repeats or twins, and whether one number meant two collections.
Some thirty entries of this journal mend those guesses, and two cases could not be mended: a failed handover, and a twin of a purged write.

While this was being built, an unrelated change shifted the simulated timers. Three replicas then stored twenty consecutive writes in three different orders, and two tests of the old salvage failed.
So the order on the disks had never been evidence.

## The design

- A note holds the part's name, the collection's uid, the shard's hash chain before and after the write, and the commit's cluster, lineage, reign and position.
  It is a record in the files of parts, so it shares their group sync, their leases and their setting aside. All nodes encode it alike, so it is looked up by its hash.
- The coordinator builds the notes from its own cluster state after the commit. So one function serves a first try, a resend that the idempotency table answers, and a restore.
- A replica confirms only with the part on its disk, and with notes of all earlier writes in the queue. One disk is then enough to rebuild the shard.
- Notes go when their write is trimmed. So a node records the log's position in `followed` before each report of a checkpoint, and that file counts as evidence too.
- Checkpoints hold each write's part name, at 40 bytes a write.
- A salvage builds a tree from the hash chains. Each branch is a history, and a document that only one branch has changed is certain.

## Options

| question | option | verdict |
|---|---|---|
| Who makes the note? | Each replica, from its own cluster state | No gaps, and a tiny request. But a follower hears of a commit up to 100 ms late, so most writes would need a pull of the log too, and on the grid a new connection. Not built. |
| | The coordinator, for its own write only | One round trip. But an unacknowledged write just before leaves a gap in the chain, and a salvage would have to guess which history the note belongs to. Not built. |
| | The coordinator, with the three notes before it, and 64, 1,024 or all if the replica reports a gap | Chosen. It needs no state, and one round trip unless a replica has missed notes. |
| Must a replica have all earlier *parts*? | Yes, as Raft's log matching has it | A replica that is copying couldn't confirm, so one dead node beside one copy would stop writes. It needs only the write's own part. |
| What does an unexplained note do? | The node sets its data aside and serves the log's state, as for `followed` in 0.6.0 | The cluster would answer without an acknowledged write. And if all replicas were ahead, the shard stayed lost, since an undisputed log can't be forced. |
| | The node objects, as it does for its marks | Chosen, for notes and for `followed`. |
| What does a salvage do with an unconfirmed part? | Apply it, as before | A refused write, or a purge that a legal hold refused, would replace an acknowledged document. It is only listed, unless it is from before notes. |
| A collection's uid | Drawn by the proposer | Older collections would need a command of their own, and would get other uids if the log lost it. |
| | A hash of the cluster, the creating reign, the position and the name | Chosen. No command changes. |

## The cost

Three nodes on one machine (AMD EPYC, Zen 5), optimised debug builds from just before and after the change, in turn. Other builds kept the machine and its disk
busy, with a load of 20 to 30 on 32 cores, so the latencies are many times those of a quiet one, and only the ratios mean much. CPU is that of all three nodes.

| load | | before | with notes |
|---|---|---|---|
| One client, 500 writes of two words | median, ms | 17.2, 12.7, 16.5 | 19.7, 17.0, 17.6 |
| | CPU, ms a write | 13.0, 11.1, 15.2 | 17.3, 14.8, 15.5 |
| `benchmarks/small_writes.py --rate 200 --seconds 10` | median, ms | 52, 46, 43 | 70, 41, 75 |
| | p99, ms | 155, 233, 100 | 181, 95, 156 |
| | CPU, ms a write | 6.9, 6.7, 7.6 | 7.7, 8.5, 7.1 |
| The same with `--rate 1000` | median, ms | 134, 84, 225 | 179, 178, 105 |
| | p99, ms | 359, 179, 517 | 528, 559, 419 |
| | CPU, ms a write | 2.2, 2.4, 1.9 | 2.7, 2.9, 3.2 |

By the means, a lone client waits 17% longer, and CPU rises by 10% to 34%. That fits a fourth round trip after three, and a third sync after two. The latencies under load vary more from run to run than between the programs.

Release builds on a quiet machine of the same kind cost less. These are `c7f73982` and `01af6968` in turn, so they include the hashes of ids and the new build profile.

| `benchmarks/small_writes.py --seconds 6` | | `c7f73982` | with notes |
|---|---|---|---|
| `--rate 200` | median, ms | 6.3, 5.5, 6.9 | 7.3, 8.3, 6.5 |
| | p99, ms | 24, 24, 25 | 25, 27, 24 |
| | CPU, ms a write | 6.2, 5.6, 6.4 | 7.0, 7.6, 6.5 |
| `--rate 2000` | median, ms | 19.4, 19.2, 18.8 | 19.3, 22.2, 20.0 |
| | p99, ms | 35, 44, 52 | 39, 55, 40 |
| | CPU, ms a write | 1.42, 1.45, 1.42 | 1.44, 1.71, 1.48 |

By the medians that is 1 ms more, and 4% to 12% more CPU.

The other cost is in availability. A resend of a write whose shard has lost its majority used to get its number from the log. It now gets `outcome_unknown` until the write is trimmed,
since nothing says that the first try was noted.

## What went wrong

- The first notes named no cluster. In seed 4 of `foreign-disks`, another cluster's disk without its `identity` objected, and stopped a sound cluster.
- A replica that got a note before its part fetched the part at once. The slowest of three replicas often does, and then lost its batching. It now waits 100 ms first.
- A write paid for a stalled relay twice, once in each call. The router now tries a relay second for two seconds after another route has overtaken it.
- The notes of a large write went through relays, beside its open direct connections.
- A restored write's number is its archive's, and says nothing of when it was committed here. The queue now records that position.
- A lost write whose part and note were on different disks could hide the acknowledged version before it: see [purges of kept data](purges-of-kept-data.md#what-went-wrong).
- We expected `replication` to shrink. The unclaimed parts, their handover and the gates for old peers went, but notes and [purges of kept data](purges-of-kept-data.md) added more: 7,822 lines became about 8,300.
  The salvage is as long as before, though it no longer guesses.

## How it is checked

The model check has six new rules, and finds a counterexample without each. With all of them it explores 0.4 to 1.4 million states in a scenario.
The two slowest, two writes and a move, are run only on request. The simulation's scenario `lost-log` passed 400 seeds, with 117,000 writes.
