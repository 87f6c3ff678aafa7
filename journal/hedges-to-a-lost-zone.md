# Hedges to a lost zone

A replica that has been silent, and that the log has not heard of either, is now asked after one that was merely late.
The two used to rank alike, and the absent one then won, since it had no load.
That explains about two fifths of the searches that missed while a zone of 200 machines was cut off, and lack of CPU the rest.

## The problem

At 72% of the highest rate, [3.9% of the searches missed](a-quarter-billion.md) while a zone was away. Two zones have two thirds of the cores, so we had put it all down to that.

The record of each search says otherwise. This is the time that keyword searches spent in the phase `network`, which includes failovers:

| | searches | under 0.9 s | 0.9 to 1.8 s | 1.8 to 1.9 s | longer |
|---|---|---|---|---|---|
| Before and after the cut | 20,601 | 20,601 | 0 | 0 | 0 |
| 27 s of the cut, without its start | 20,355 | 19,984 | 8 | 299 | 64 |

A queue makes no such spike. 1.8 s is a hedge after 0.2 s and then a long timeout of 1.6 s. Of the 1,140 late searches in those 27 s, 706 had lost a second or more so, nearly all in the bursts that came every five seconds.
Another 446 searches were refused.

## The cause

1. A shard is on A, B and C, and C's zone is away.
2. In a burst A is late once. Its coordinator takes it to be down until it speaks again.
3. The next search asks B. Of the two that are down, C has the lower load, so it is the second choice.
4. B is late too. The hedge cancels B's work, and asks C.

We found this by reading the code. A unit test has the ranking, and no large cluster has run the cure.

## The options

| option | |
|---|---|
| Leave out the replicas that the log has not heard of | The log's word is seconds old, so a search could fail beside a replica that is back. |
| Rank those last | A coordinator that can reach such a node, and not its peer, would always ask the wrong one first. |
| **Rank last those that the coordinator has found silent too** | Two witnesses must agree, and one reply undoes it. |

A shard that has only one live replica is [no longer hedged](bugs/memory-and-time/bug-hedge-to-an-absent-replica.md) to an absent one.
