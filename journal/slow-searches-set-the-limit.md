# The slow searches set the limit

The concurrency limit now aims at the wait of the slow searches, as [version 0.1's](the-door.md) did, and no longer at the mean wait. A search that has waited too long to
be in time lets newer ones pass. Just past the highest rate this halves the late answers and serves about that rate in time, which is still less than version 0.1 serves.

## The problem

[The policy before](admission.md) served 53 to 97% of the highest rate in time when it was offered a little more, where 005fbfd served 97 to 106%. We reproduced that on three nodes
of three cores with 198,000 documents, at 1.15 times their highest rate of 7,500, and counted by the second. Seconds 2 and 7 are the load's bursts.

| second | in time | late | refused | ms after admission: mean | nine in ten | ms waiting for admission |
|---|---|---|---|---|---|---|
| 1 | 7,504 | 0 | 0 | 67 | 126 | 0 |
| 2 | 11,717 | 1,282 | 0 | 501 | 993 | 0 |
| 3 | 5,045 | 2,392 | 0 | 733 | 1,083 | 85 |
| 5 | 6,347 | 1,256 | 0 | 688 | 1,046 | 0 |
| 7 | 4,268 | 4,050 | 4,585 | 747 | 1,149 | 286 |
| 8 | 1,237 | 188 | 6,150 | 369 | 721 | 74 |

That trace and one on eight nodes showed four causes.

1. **The limit did what it was told.** It held the mean at 0.7 s, and up to a quarter were late with hardly a wait for admission. Keyword searches pass the queue of shared scans, so the others wait far
   longer than the mean. The model had only one kind of search, and so could not show this.
2. **A queue made everybody late** (second 7), because it was served in order.
3. **The start of shedding emptied the cluster** (second 8). The target fell, the long waits of searches that had already ended lowered the limit again, and the rate that it is computed from followed.
4. **A crowd ran more than the limit.** With 500 users, most had fewer in flight than some other user, and less CPU time than the typical one. Both rules of fairness let them pass, and the mean was 0.7 to 0.9 s at a target of 0.6.

## What changed

| cause | cure |
|---|---|
| 1 | Slow searches may queue for 0.9 of the goal, or 0.7 while shedding. A slow one is the mean plus 2.5 semideviations, within 1.5 to 3 times the mean. |
| 2 | After a quarter of the goal a waiting search is overdue, and gets only the room that no other wants. |
| 3 | The headroom can raise the limit above Little's law, but not lower it. |
| 4 | Light users get no more than the limit, and a user with a 64th of the limit more than others is not taken for greedy. |

The model has a new load, half of which needs no cores. At 1.1 to 1.4 times the highest rate it served 70 to 78% in time with the mean as its target. It now serves 98% or more from 1.05 to 5 times, and its test asks for 95.
The model's other tests are unchanged, and so are those of the narrow link, which serves 963, and 883 with silent nodes. The constants were chosen on the model with one seed, so it flatters them.

## What we tried

All but the last two rows are from the model. Only the probes are in a commit.

| idea | result |
|---|---|
| A fixed target of 0.4 for the mean | It refused 4% at the highest rate, and 29% on a network that had turned slow. |
| The mean plus two standard deviations, as in version 0.1 | It refused 1 to 14% at the highest rate. A coordinator with few searches can't estimate that, and version 0.1 pooled its counts. |
| The ratio of slow to mean, remembered for five goals | It served 71 to 79% of the mixed load at 1.2 times. |
| Shedding by the queue's length alone | 39 to 50% at 1.2 times, in the worst cluster. |
| Shedding sooner, by the waiting searches without the running ones | Each of four settings failed a test. Two refused 1.8% at the highest rate. |
| All of the above cures but the second | 86% at 1.2 times, where 98% were served with it. |
| A headroom below 1 that counts by its root | On three nodes 0.99 and 0.94 of the rate, where the kept rule served 1.05 and 0.98. That is one run each, so the simpler rule won. |
| No probes while an overloaded round awaits most of its nodes (aa907c7) | See [failovers](#failovers-in-an-overload). |

## Just past the highest rate

The same three nodes, for 10 s, in turn, on a machine whose other cores were busy. R is 7,100, the highest step of 10 s that 005fbfd passed. The figures are served in time, in R.

| times R | 005fbfd | before (4c5b4c7) | now (b4beec4) |
|---|---|---|---|
| 1.0 | 1.00, 1.00, 0.98 | 1.00, 1.00, 1.00 | 0.99, 1.00, 1.00 |
| 1.1 | 1.09, 1.10, 1.05 | 1.10, 1.01, 0.96 | **0.98**, **1.03**, 1.05 |
| 1.2 | 1.06, 1.03, 1.06 | 0.93, 0.94, 0.87 | **0.90**, **1.01**, **1.03** |
| 1.3 | 1.11, 1.11, 1.08 | 0.90, 1.00, 0.79 | **0.98**, **0.98**, **1.06** |
| late answers in the nine runs above R | 6,655 | 83,004 | 41,752 |

**So the target, to equal 005fbfd, is missed.** The means of those nine runs are 1.08, 0.94 and 1.00. None of the three refused anything at R.

The last two programs differ in more than admission. So we also ran one program with switches for the two policies, when the machine was busier still:

| times R | the policy before | now |
|---|---|---|
| 1.05 | 0.88, 1.02, 1.05 | 1.04, 1.05, 1.04 |
| 1.1 | 0.88, 0.74, 0.92 | 0.99, 0.88, 0.97 |
| 1.2 | 0.81, 0.87, 0.78 | 1.01, 0.97, 0.94 |

## Twice and five times the rate

`benchmarks/load.py` jumped from 0.7 R for 15 s, with 005fbfd and b4beec4 in turn. R is what 005fbfd held for a minute. The three rigs ran side by side, on separate cores of one otherwise idle machine. The targets
were 0.85 R in time, and nine in ten refusals within 50 ms. Of the new program's answers 1,354 were checked, and all were right.

| rig | times R | served in time, in R: old | new | ms for nine in ten refusals: old | new | late answers: old | new |
|---|---|---|---|---|---|---|---|
| 8 nodes of one core, R = 2,064 | 2 | 1.22, 1.51, 1.20 | 1.16, 1.16, 1.13 | 45, 259, 41 | 47, **61**, **58** | 385 to 1,632 | 1,132 to 1,751 |
| | 5 | 0.92, 1.12, 0.94 | 1.01, 0.91, 0.88 | 33, 33, 34 | **57**, **74**, **64** | 133 to 846 | 1,622 to 2,646 |
| | 2, with pauses | 0.78, 0.86, 0.75 | 1.06, **0.45**, 1.02 | 33, 36, 32 | **97**, **89**, **94** | 296 to 815 | 245 to 3,431 |
| 8 nodes on four cores, HTTPS, R = 753 | 2 | 1.27, 1.58, 1.48 | 1.42, 1.72, 1.43 | 261, 276, 271 | **125**, **382**, **181** | 156 to 217 | 366 to 435 |
| | 5 | 0.83, 1.28, 0.89 | 1.26, 1.17, 1.02 | 49, 49, 44 | **62**, **60**, **66** | 566 to 1,036 | 324 to 578 |
| | 2, with pauses | 0.76, 1.17, 1.41 | 1.23, 1.27, 1.24 | 56, 74, 105 | **108**, **396**, **164** | 252 to 697 | 363 to 962 |
| 56 nodes on ten cores, R = 462 | 2 | 1.15, 1.50, 1.27 | 1.16, 1.03, 1.17 | 260, 274, 258 | 22, 19, 22 | 82 to 342 | 169 to 195 |
| | 5 | 0.93, 1.22, 0.82 | 1.17, 0.87, **0.80** | 19, 15, 13 | 24, 18, 20 | 172 to 500 | 244 to 456 |
| | 2, with pauses | 1.35, 1.03, 1.47 | 1.30, 1.28, 1.14 | 267, 252, 267 | 48, 34, 34 | 145 to 517 | 308 to 476 |

The new program served enough in 25 of 27 runs, and the old one in 22. Its refusals were prompt in all nine runs on 56 nodes, but in only one of 18 on eight, where the old one's were in 11. We have no trace
of the run that served 0.45. In it 21 searches failed in some other way than by a refusal, and so did 13 over HTTPS. The old program had 97 and 214 such in two runs.

On the three nodes, beside a user with 300 deep searches or wildcard counts in flight, the others missed none and their p99 was 109 and 85 ms. That was one run of 6 s each, with the probes of aa907c7.

## Failovers in an overload

[The first large run](the-large-run.md) counted 630,000 failovers in 30 s of overload. On 56 nodes we logged the cause of each, and 98% or more were hedges. An overloaded round hedges only a node that leaves a probe
unanswered for 100 ms, on the theory that a busy node answers probes at once. That holds when the queue is in the scheduler. When it is on the async threads of the node or its relay, the probe waits in the same queue.

Our guess was that these hedges, and the probes themselves, feed the overload. We could not show that. With no probes until most nodes had answered, 56 nodes had 181 and 98 failovers in place of 323 and 271,
and served 1.37 and 1.34 R in place of 1.39 and 1.33. Eight nodes served 0.94 and 0.92 in place of 0.99 and 0.87. It would also find a paused node later, so it was removed. We have not tried it on hundreds
of machines, which had about 7 failovers for each search where these had 0.02.

## What it costs, and what is left

- **An overdue search can wait for seconds** if the load stays just above the capacity, since shedding begins only when the backlog is over a goal's work. In two of the nine runs above R, 420 and 499 searches failed
  without a refusal, presumably at their deadline of 3 s. The policy before had none of those.
- **A fixed pool of clients can starve its own overdue searches,** since each answer brings a newer search that passes them. On a paused clock, with a cluster that serves 1,000 a second, pools of 800 to 980 had
  60 to 210 searches wait for the whole 5 s, and their refusals began a shedding that did not end. The policy before served those pools in order, and refused none. As many answers were in time either way, and
  twice as many as before if half the searches were cheap. Setting a search aside only once the slow ones' wait would make it late cured the pool of 800, and no larger one, so we left the rule alone.
- **At exactly the highest rate** the model's mixed load has up to 0.26% refused, in one of its four clusters and with 100 or more coordinators. The policy before refused 0.02%. No test asks for none there.
- **The highest rate did not visibly rise.** Overdue searches are still late, and so are the first of a burst.
- **Version 0.1 refuses sooner when an overload begins,** and remembers for six goals that there was one. That is the likely reason for its fewer late answers, and the next thing to try. A count that is pooled
  among coordinators may be the only way to do so without refusing bursts.
- **It is larger:** admission has 926 lines and 35 constants, where it had 872 and 29.
