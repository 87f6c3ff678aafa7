# The baseline

Every gain in speed is measured against commit `8c3319c`, the first version that did the whole job. That commit and the
latest are timed in turn on an otherwise idle machine, three times each. This entry keeps every such comparison,
including the worse runs.

In that version each search scans each shard by itself, and the
coordinator streams its k-th best so far. It has no quotas, no shared sweeps and no receipts.

`tideline bench --class-ms 0 --checks 8`: the default mix on three local nodes and 200,000 documents. The two commits
ran in turn on a machine that did nothing else: 32 AMD EPYC cores with AVX2 only, shared with the load generator.

| run | commit | searches a second | per core | p99 ms | missed | CPU ms a search |
|---|---|---|---|---|---|---|
| 1 | `8c3319c` | 1,232 | 38.5 | 655 | 0 of 12,390 | 17.9 |
| | `78be51a` | 5,734 | 179.2 | 891 | 553 of 58,569 | 4.5 |
| 2 | `8c3319c` | 1,485 | 46.4 | 921 | 37 of 15,082 | 18.2 |
| | `78be51a` | 6,143 | 192.0 | 780 | 552 of 62,563 | 4.6 |
| 3 | `8c3319c` | 1,670 | 52.2 | 669 | 0 of 16,773 | 16.5 |
| | `78be51a` | 6,263 | 195.7 | 628 | 279 of 63,606 | 4.6 |

The medians are 46.4 and 192.0, a ratio of 4.1. The worst new run against the best old one is 3.4. Each run checked 40
answers against the reference, and all were right.

- The first pair is the slowest because the host kept the machine's cores waiting, for 333 and 184 core-seconds.
- The new commit uses more of the 1% of misses that a rate is allowed. A miss is a refusal or a late answer, and only
  the new commit refuses early.
- An earlier comparison at `539501c`, with steps half as long, gave 47.6 and 188.

## Again, at `a00251c`

The same command on the same kind of machine, after [the faster sweep](a-faster-sweep.md), [fuller sweeps](filling-the-sweeps.md)
and [cheaper hits](cost-of-a-hit.md).

| run | commit | searches a second | per core | p99 ms | missed | CPU ms a search |
|---|---|---|---|---|---|---|
| 1 | `8c3319c` | 1,195 | 37.3 | 777 | 1 of 11,997 | 20.1 |
| | `a00251c` | 9,578 | 299.3 | 860 | 248 of 97,094 | 2.7 |
| 2 | `8c3319c` | 1,459 | 45.6 | 957 | 68 of 14,723 | 19.6 |
| | `a00251c` | 8,446 | 263.9 | 935 | 482 of 85,783 | 3.0 |
| 3 | `8c3319c` | 1,348 | 42.1 | 725 | 0 of 13,518 | 18.8 |
| | `a00251c` | 8,882 | 277.6 | 745 | 4 of 89,755 | 2.9 |

The medians are 42.1 and 277.6, a ratio of 6.6; the worst new run against the best old one is 5.8. All 40 answers that each run
checked were right.

**Just past the highest rate it can fall a long way.** Of four steps that failed, two still answered 97% or more in time. But at 1.23 times
the highest rate one answered 34%, and at 1.08 times another 30%; in that run the host kept the cores waiting for 143 core-seconds.
The next step was well again each time. We have not found the cause. The load generator shares these cores, and a queue
inside it is one that [admission](overload.md) can't see. The bound on searches at once also rose from 1,024 to 4,096 a node.
Part of it was [admission itself](the-door.md), but not all: see below.

## Again, at `d624f75`

After [the door](the-door.md) and [ring placement](losing-a-machine.md), neither of which was meant to raise the rate.

| run | commit | searches a second | per core | p99 ms | missed | CPU ms a search |
|---|---|---|---|---|---|---|
| 1 | `8c3319c` | 1,212 | 37.9 | 780 | 1 of 12,288 | 22.2 |
| | `d624f75` | 8,910 | 278.4 | 991 | 812 of 90,898 | 3.0 |
| 2 | `8c3319c` | 1,396 | 43.6 | 933 | 91 of 14,201 | 21.1 |
| | `d624f75` | 9,236 | 288.6 | 854 | 218 of 93,627 | 2.9 |
| 3 | `8c3319c` | 1,402 | 43.8 | 797 | 4 of 14,045 | 19.4 |
| | `d624f75` | 9,217 | 288.0 | 981 | 781 of 94,149 | 3.0 |

The medians are 43.6 and 288.0, a ratio of 6.6 as before. All 40 answers that each run checked were right. Two runs of `c2d56b4` alone gave 269 and 331.

**It still falls past the highest rate.** Of seven steps that failed, at 1.08 to 1.31 times that rate, two served about all of it in time, and five only 44 to 68%.
Those five refused no more than a tenth. The cause was [a lock](the-door.md#a-queue-that-it-did-not-see).

## Again, at `977c70a`

After that lock was removed.

| run | commit | searches a second | per core | p99 ms | missed | CPU ms a search |
|---|---|---|---|---|---|---|
| 1 | `8c3319c` | 1,397 | 43.7 | 471 | 0 of 14,006 | 18.0 |
| | `977c70a` | 11,214 | 350.4 | 911 | 455 of 114,190 | 2.5 |
| 2 | `8c3319c` | 1,626 | 50.8 | 911 | 42 of 16,346 | 17.2 |
| | `977c70a` | 11,119 | 347.5 | 670 | 28 of 112,346 | 2.4 |
| 3 | `8c3319c` | 1,533 | 47.9 | 690 | 1 of 15,367 | 17.8 |
| | `977c70a` | 11,439 | 357.5 | 848 | 286 of 116,051 | 2.4 |

The medians are 47.9 and 350.4, a ratio of 7.3; the worst new run against the best old one is 6.8. The baseline too was a tenth faster than last time, so half of the rise from 288 may be the machine's doing.
All 40 answers that each run checked were right. The four steps that failed, at 1.08 to 1.16 times the highest rate, served 97 to 109% of it.

## Three commits in turn, at `fbeee42`

The same command on the same kind of machine, with each commit's own load generator and its own default settings. Those of `fbeee42` give
each local node half as many threads as those of `005fbfd`, which [is worth 3% to the older code](cpu-of-the-default-mix.md#the-causes-of-the-fall).

| run | commit | searches a second | per core | p50 ms | p99 ms | missed | CPU ms a search |
|---|---|---|---|---|---|---|---|
| 1 | `8c3319c` | 1,403 | 43.9 | 76 | 695 | 1 of 14,070 | 18.9 |
| | `005fbfd` | 8,643 | 270.1 | 72 | 507 | 0 of 87,302 | 2.94 |
| | `fbeee42` | 10,304 | 322.0 | 116 | 730 | 24 of 104,553 | 2.54 |
| 2 | `8c3319c` | 1,471 | 46.0 | 106 | 904 | 41 of 14,837 | 19.4 |
| | `005fbfd` | 10,975 | 343.0 | 173 | 900 | 443 of 111,648 | 2.48 |
| | `fbeee42` | 12,192 | 381.0 | 213 | 916 | 522 of 124,204 | 2.15 |
| 3 | `8c3319c` | 1,370 | 42.8 | 90 | 727 | 0 of 13,787 | 20.0 |
| | `005fbfd` | 10,297 | 321.8 | 146 | 774 | 33 of 104,434 | 2.67 |
| | `fbeee42` | 11,109 | 347.2 | 217 | 952 | 718 of 115,759 | 2.42 |

The medians are 43.9, 321.8 and 347.2. That is 7.9 times the first commit and 1.08 times the second, where we wanted 1.3. The new code led in every round,
but its range overlaps that of `005fbfd`, so **the gain is not proven**. During the first runs of the two old commits, the host kept the cores waiting for
125 core-seconds. All 40 answers that each run checked were right.

**Just past the highest rate, the new code does worse.** Its four failed steps, at 1.07, 1.24, 1.09 and 1.11 times that rate, served 88, 53, 97 and 61% of it in time.
In three of them at most 1% were refused, so the misses were late answers. The six failed steps of `005fbfd` served 97 to 106%. This fits what
[the new admission policy](admission.md#on-real-nodes) does when an overload begins, but we have no profile of these steps.

## Three commits in turn, at `3b5b829`

The same again, after [the slow searches began to set the limit](slow-searches-set-the-limit.md).

| run | commit | searches a second | per core | p50 ms | p99 ms | missed | CPU ms a search |
|---|---|---|---|---|---|---|---|
| 1 | `8c3319c` | 1,407 | 44.0 | 36 | 448 | 0 of 14,092 | 17.4 |
| | `005fbfd` | 10,520 | 328.8 | 235 | 899 | 408 of 108,123 | 2.61 |
| | `3b5b829` | 11,912 | 372.2 | 163 | 806 | 32 of 123,126 | 2.23 |
| 2 | `8c3319c` | 1,608 | 50.2 | 64 | 812 | 36 of 16,148 | 16.8 |
| | `005fbfd` | 11,346 | 354.6 | 241 | 938 | 683 of 117,365 | 2.42 |
| | `3b5b829` | 12,388 | 387.1 | 88 | 642 | 0 of 126,099 | 2.08 |
| 3 | `8c3319c` | 1,368 | 42.8 | 30 | 474 | 0 of 13,752 | 18.4 |
| | `005fbfd` | 11,383 | 355.7 | 136 | 740 | 20 of 115,452 | 2.36 |
| | `3b5b829` | 12,517 | 391.1 | 101 | 823 | 226 of 127,516 | 2.09 |

The medians are 44.0, 354.6 and 387.1. That is 8.8 times the first commit and 1.09 times the second, so **the target of 1.3 is missed**. This time the ranges
don't overlap: the worst new run is 1.05 times the best of `005fbfd`. But `005fbfd` too was a tenth faster than last time, so the rise from 347 is no evidence of a gain
since `fbeee42`. During the first runs of the two old commits, the host kept the cores waiting for 46 core-seconds. All 40 answers that each run checked were right.

These are all the steps that failed. "Served" is the rate of answers in time that the benchmark prints, and both ratios are to the highest rate of the same run.

| commit | run | offered a second | times the highest rate | served | missed | of those, refused |
|---|---|---|---|---|---|---|
| `8c3319c` | 1 | 1,508 | 1.07 | 101% | 666 of 15,092 | 0 |
| | 2 | 1,728 | 1.07 | 103% | 429 of 17,359 | 0 |
| | 3 | 1,470 | 1.07 | 105% | 296 of 14,648 | 0 |
| `005fbfd` | 1 | 11,541 | 1.10 | 106% | 1,196 of 115,214 | 0 |
| | 1 | 12,323 | 1.17 | 103% | 12,509 of 123,536 | 7,466 |
| | 2 | 12,523 | 1.10 | 91% | 19,013 of 125,044 | 9,510 |
| | 3 | 12,273 | 1.08 | 101% | 1,514 of 122,567 | 0 |
| `3b5b829` | 1 | 13,135 | 1.10 | 93% | 14,966 of 131,266 | 0 |
| | 1 | 14,976 | 1.26 | **52%** | 77,342 of 149,882 | 0 |
| | 2 | 13,436 | 1.08 | 103% | 3,804 of 134,214 | 0 |
| | 2 | 15,319 | 1.24 | **42%** | 91,620 of 152,920 | 0 |
| | 3 | 13,648 | 1.09 | 101% | 4,859 of 136,453 | 0 |
| | 3 | 15,561 | 1.24 | **45%** | 89,776 of 155,442 | 0 |

**A tenth past the highest rate it now holds, but a quarter past it still falls by half.** In those three steps the median search took 1.0 to 1.3 s and none was refused.
In two of them about 300 had no answer within 3 s. `005fbfd` was never offered more than 1.17 times its rate here, so these runs don't say how it would do.
The cause is [a queue in the load generator's HTTP/2 connections](http2.md#one-connection-can-hide-a-queue), which admission doesn't see.
[On nine cores](slow-searches-set-the-limit.md#just-past-the-highest-rate), `b4beec4` did not fall like this.
