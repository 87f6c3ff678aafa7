# Conditional writes and loads while nodes fail

`tideline chaos run --races` has three rivals change one document on the same condition while nodes are killed, paused and emptied.
The checker demands that no write succeeds after one of its documents has changed, and that each `conflict` lists exactly those that had.
The races are an option beside the usual load, so every earlier seed keeps its requests.

## The problem

[Conditions](conditional-writes.md) and [loads](loads.md) had been raced only in tests that lose, repeat and delay messages, and kill no node.
But the window of hashes is part of the cluster state, which a restarted node rebuilds, and the shards' answers come from replicas that may have just been copied.
A client whose node dies also sends its write again, and must not be told that it conflicts with itself.

## Options

| | for | against |
|---|---|---|
| The simulation | A seed replays exactly. | More draws change what each pinned seed stages. It was not built. |
| One more action in the usual load of `chaos` | No new option. | It changes the requests of every seed, and a cluster of 0.6.0 refuses them during `--upgrade-from`. |
| **Races beside that load** | Its writes and patches by filter are rivals too, and the checker already knows each write's number. About 200 lines. | A seed doesn't repeat the timing. |

The races use the collection that gets no purges, since the checker never learns the number of a purge whose answer was lost.

A condition that has failed never holds again. So a key that got both a number and a `conflict` is a breach in either order, and the checker needs no times for that.

## Does it catch a fault?

The planted fault was the one that the window exists to prevent: the node asks the shards, and then commits without saying at which snapshot it asked.
One client at a time would never notice. Three nodes, seed 5, 20 s:

| program | conditional writes acknowledged | conflicts | breaches |
|---|---|---|---|
| as it is | 265 | 809 | 0 |
| with the fault | not noted | not noted | 144 `IgnoredCondition` |

`tests/planted.rs` also plants a second winner, four wrong lists of ids, two conflicts that are not due, and a write that conflicts with itself.

## What the races leave out

They have no purges, confined keys, large batches or loads. Those were recorded by a script that shares no code with the project, and is not in the repository.
It had 19 clients: counters, races to insert, deletes, patches, purges, batches of 3,000 ids, a key with a filter, and loads of up to 840 records beside taggers.
A quarter of the writes went to two nodes at once. It took the order of the writes from the history, and checked each answer against every snapshot that its request could have seen.

| nodes | faults | requests | conditional writes that took effect | loads that wrote | breaches |
|---|---|---|---|---|---|
| 4 | 12 | 2,719 | 433 | 112 | 0 |
| 3, small thresholds | 30 | 30,658 | 4,553 | 1,302 | 0 |
| 5 | 30 | 10,449 | 1,573 | 439 | 0 |
| 3, each in a network of its own, on ext4 | 44 | 7,749 | 847 | 296 | 0 |
| 5, each in a network of its own, small thresholds | 48 | 8,389 | 1,234 | 388 | 0 |

The last two runs also had partitions, lost packets and full disks, and the one on ext4 had losses of power and failing disks.

It caught the same planted fault, and five lies planted in its record. The machine was overloaded, so the counts say nothing about speed.

The first guess was that two copies of one write would race, and the slower would take the faster for a rival. That never showed.
