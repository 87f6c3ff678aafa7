# Admission with two states

A coordinator limits how many searches run, and lets the rest wait until their queue has been late for long enough. From then on it is shedding:
a search that can't run at once is refused, until two seconds have passed without a refusal. This passes all of version 0.1's tests of admission
with a margin, but it is no shorter than [the policy before it](one-scheduler.md#admission), and it answers more searches late when an overload begins or is slight.

[A later entry](slow-searches-set-the-limit.md) changes the limit and the order of the queue, and has the newer figures for overloads.

## The problem

The policy before blended its target and its queue timeout by the share of searches that were being refused. So one refusal in a burst shortened the
timeout and caused more. No setting of its 28 constants passed the model's test at the highest rate together with the two tests on a narrow link.

## What the tests say now

The model's cluster, loads, seed and limits are unchanged, and so are the tests on the narrow link. The model's figures are the worst of four clusters,
each with 1, 10, 100 and 400 coordinators.

| | limit | before | now |
|---|---|---|---|
| Refused at the highest rate, % | 0 | 0.03 | 0 |
| Served in time at twice that rate, % of it | 90 | | 100 |
| At 1.1 to 1.4 times; at five times | 80; 60 | | 90; 100 |
| Refused after an overload, % | 1 | | 0.63 |
| Narrow link: served in time; refused at once | 800; 1,600 | 803 or 807 | 955; 1,910 |
| Narrow link, with nodes that fall silent | 800 | 803 or 807 | 866 |
| Simulation at five times its capacity: served in time, worst seed | 0.85 | | 0.88 |
| Simulation: share of a flooding user's answers that are in time, worst seed | 0.5 | | 0.56 |

The policy was developed on these tests, so they flatter it. As a check, all eleven tests of the model also pass with four other seeds, with a target of 0.63
in place of 0.7, and with a third less or more evidence asked of a queue. The last two rows have the thinnest margins.

## What we tried

Most of this ran in a throwaway copy of the model, which took a second for all its cases. None of the losers is in a commit.

| idea | result |
|---|---|
| CoDel's own signal, the wait of the oldest search in the queue | It refused 1 to 8% at the highest rate or after a stall. A burst and the start of an overload have the same wait. |
| The backlog divided by the rate of endings, against a fixed bound | A slight overload stayed under the bound for good, with most answers late: 73 to 88% served, by the seed. |
| That lateness times how long the queue has lasted (kept) | 86 to 90% |
| Excusing a stall by the longest gap between endings | About 10% refused after a stall. Coordinators with few searches have long gaps by nature, and got too much slack. |
| An explicit stall, excused up to four goals' work at the earlier rate (kept) | None refused. Without the bound, a storm of failovers passed for a stall and cost 80 of the narrow link's searches. |
| Serving the newest first once a queue stands | Up to 23 more on the narrow link, and nothing once the next two rows were in. Left out. |
| Slow start, as in TCP | 960 and 900 on the narrow link, but it needs a second limit. |
| Trusting the base wait only after some searches (kept) | The same gain, in one line. |
| One short memory of waits | The mean collapsed in any gap of 0.6 s, or one slow search ruled it. Either failed a test. |
| The greater of a long and a short mean (kept) | Passes, and sees a flood sooner. |

**The narrow link was lost in its first second.** We had taken its 803 for a matter of the steady state, and tuned that. A count by the second showed a steady state
near the link's capacity, and 120 searches admitted in the first second. A coordinator's first search had waited 300 ms, and it took that for the network's own delay.

## On real nodes

Eight nodes of one core on a quiet machine, with 20,000 documents each and six more cores for the load. R was 2,118, found on another machine of that kind. Each run
jumped from 0.7 R for 15 s, with `benchmarks/load.py`. Old is 005fbfd and new is 3c1b0c1, in turn. The targets were 0.85 R in time, and nine in ten refusals within 50 ms.

| times R | served in time, in R: old | new | ms for nine in ten refusals: old | new | late answers: old | new |
|---|---|---|---|---|---|---|
| 2 | 1.98, 1.26, 1.82 | 1.06, 1.35, 1.64 | none refused, 32, 34 | **52**, **69**, 38 | 235 to 821 | 1,223 to 3,564 |
| 5 | 0.96, 1.23, 1.34 | **0.81**, 1.41, 1.28 | 34, 32, 26 | **65**, **53**, 42 | 234 to 1,172 | 3,413 to 5,095 |
| 2, a node paused every 1.5 s | 0.69, 1.20, 1.14 | 0.91, 1.21, 1.30 | 39, 254, 254 | **71**, **204**, **159** | 233 to 1,257 | 1,381 to 3,100 |

Over HTTPS, eight nodes shared four cores of a busy machine, at an R of 921, for 12 s and only twice each:

| times R | served in time, in R: old | new | ms for nine in ten refusals: old | new |
|---|---|---|---|---|
| 2 | 1.25, 1.20 | 1.42, 1.15 | 286, 68 | **132**, **118** |
| 5 | 1.17, 0.99 | 1.00, **0.83** | 48, 69 | **73**, **99** |

Fifty-six nodes shared ten cores of a quiet machine, with 2,000 documents each, for 12 s. The old program failed a minute at 611 a second, and we took 520 for R without testing it.

| times R | served in time, in R: old | new | ms for nine in ten refusals: old | new |
|---|---|---|---|---|
| 2 | 1.29, 1.38, 1.85 | 0.94, 1.24, 1.61 | 263, 378, 357 | 39, **53**, **313** |
| 5 | 1.08, 1.26, 1.89 | 0.87, 1.04, 1.37 | 24, 18, 24 | 22, 27, 30 |

The new program served less in all six pairs. The large run had the first version of this policy on 400 nodes, and at twice the rate 11% of its searches were late.

**Just past the highest rate it is worse than version 0.1.** In `tideline bench`, the four steps that failed, at 1.07 to 1.24 times the highest rate, served 88, 53, 97 and 61% of that rate in time.
Three of them missed almost wholly by being late. The six such steps of 005fbfd served 97 to 106%.
We [traced it later](slow-searches-set-the-limit.md#the-problem): the limit aimed at the mean wait, and the model had no mix of cheap and costly searches.

**The slow refusals and the late answers come from the start of an overload.** In a run at twice R with pauses, nine in ten refusals took 1,176 ms in the third second, 512 in the fourth
and 38 in the fifth. The policy must let a burst wait, and those who waited are then refused or late. These nodes are also bound by their async threads, not by the scheduler: of the slowest
searches, 20 to 90 ms were in its queue and over 1,000 in the read of the log and the network. Version 0.1 lets fewer in at the start, because it has no headroom factor and pools its counts.

- The first attempt was the policy above (fde333f). In runs of 10 s, nine in ten refusals took 385 and 423 ms, and at five times R 3,314 searches got no answer.
- The second (7c8609b) added the short mean, halved how many searches may run beyond the evidence, and sheds a deep queue sooner. It gave the table above.
- Having the scheduler's threads yield after each turn while shedding made refusals take 23 and 34 ms. But it served 0.26 and 0.34 R where the same rig served 0.62 and 0.48, so it was dropped.

## The greedy user

This now has [an entry of its own](greedy-user.md).

## Writes during faults

We could not trace the 143 writes that failed as `shard_unavailable` in [an earlier run](one-scheduler.md#results), whose logs were not kept. On 36 small machines with relays, at 40 to 60 writes a second,
22 faults made no write fail so. They were of every kind, to a node and to the leader, a leader that was cut off among them. The last twelve struck neighbouring nodes 4 s apart. No write failed in the large run either.
The code gives that error when two of a shard's three replicas fail to store a part, so our guess is that two faults overlapped: a restarted node with 100,000 documents may not have been
ready when its neighbour was struck. That is not shown, and nothing was changed for it.

## Parts of version 0.1 that came back

Five of its tests had been weakened or dropped with their mechanisms. The newer design could not pass them as they were, so we restored the mechanisms or built one.

| the test | what passes it |
|---|---|
| A node that keeps being late gets a small share of searches, even in an overload. One that is seldom late keeps its work. | The old weight (`search/src/weight.rs`), in place of a doubling pause between health checks |
| Slow nodes don't excuse an unready one, and a fault that many share is put down to load. | The old rule, with two causes for an open circuit |
| A node that is overdue in an open round is avoided by other searches. | The old rule, but only from 40 ms on. From the first millisecond it made scans less shared, and the simulation's flooding user got too few answers in time. |
| A light search doesn't wait for a top-10,000 search to end its turn. | A standby thread, which runs turns while all others are stuck |

The test of the doubling pause now drives the weight instead, with the same load and limit.

## Counted

Lines without tests, and named constants, counted as [before](one-scheduler.md#what-is-left-counted):

| | before | now |
|---|---|---|
| admission and shedding | 793 lines, 28 constants | 872, 29 |
| threads, queues and shared scans | 951, 14 | 1,064, 16 |
| health, choice of replicas, hedges and their budget | 558, 13 | 690, 19 |
| a request's context and phases | 320, 1 | 325, 1 |
| all | 2,622, 56 | 2,951, 65 |

We wanted fewer of both, and have more. Some of the lines are longer comments, and most of the constants came back with the old rules.
Admission and shedding have [since](slow-searches-set-the-limit.md) grown to 926 lines and 35 constants. With backup requests and the changes [beside a greedy user](greedy-user.md), the whole is now about 3,140 lines and 74 constants.
