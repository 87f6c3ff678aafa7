# Bursts of deep searches

When other threads or nodes want the same cores, a crowd's passes now become rarer, and whole rows are multiplied with AMX.
A trial then held about 1.25 times the rate on three nodes, where the target was 1.8. **[On a quiet machine with AVX2](speed-beside-0-9.md), bursts gained nothing,** and small searches a tenth.
The loss of 0.9.0 beside 0.8.0 that led to this showed only faintly, and its cause is not proven.

All figures are from `benchmarks/open_loops.py`, with 200,000 vectors of the shape `embedding` in three shards, which have no basis. The files were in memory. The builds had no link-time optimisation, and steps lasted 7 s.
The nodes had four cores of an Intel Xeon (Emerald Rapids) to themselves, but its other cores had a load average of 40 to 110. **The same step could have a p99 of 0.7 or 3 s,** so trust only what repeats.

## The problem

On a workload that we have not seen, 0.9.0 held 0.71 to 0.85 times the rate of 0.8.0. A tenth of its searches ask for the top 10,000, partly in bursts, and the late ones had a vector.
Our benchmark has those signs, in both releases, and showed three things.

1. **Thin passes took time that was not idle.** [The timetable](fuller-passes.md#a-quarter-in-place-of-a-sixteenth) lets fetching have a quarter of the threads' time, since a full node's queue fills the passes. But the system
   gives a turn its part of a core at once, and what waits is the async threads and the other nodes. At 600 searches a second the nodes kept 3.6 cores busy, and at 1,200 four.
2. **A backlog fell on one user.** Fair shares are by the moment, so a user with an eighth of the traffic gets a fiftieth of the time while fifty others wait. One step had a median of 78 ms, and a p99 of 2,930.
3. **That user's searches were also kept out of the others' sweeps,** beyond four, and so needed passes of their own.

## The result

*Before* is the source without these changes. *The trial* has all four that are listed below. The highest rates were sought in steps of 12%, in turn, and 180 of the trial's answers were checked.

| searches a second, with bursts of 60 | 0.8.0 | before | the trial |
|---|---|---|---|
| Nobody names a user (`deep-vectors-no-users`) | 714, 800 | 717, 641 | 901, 804 |
| Uneven users, and each burst from one (`deep-vectors-one-user`) | about 700, at fixed rates | 784, 558, 700 | 986, 880, 786 |

| change | by itself |
|---|---|
| **The share for fetching falls with the cube of the part of their cores that turns get.** Near the highest rate that part is 0.4 to 0.5, which leaves 2 to 3%. | With a fixed 3% and the load `deep` at 1,400 a second, p99 was 400 ms in place of 2,930. With no users at 1,050 it was 652 in place of 977. |
| Credit, which was removed. A user may get 100 ms of each core ahead, and until then goes first once 150 ms older. | One user's bursts at 780 a second: p99 692, 546 and 2,038 in place of 722, 691 and 3,003 |
| More of a burst in a sweep, which was removed: one for every two of the other users' searches. | Then 497, 479 and 1,505. Those runs allowed a third of the whole sweep. |
| **AMX for whole rows,** from 32 queries. The rows are copied into planes, and go through the dense part's loop. | In `sweep_rate`, ns a pair with VNNI and AMX: 3.8 and 6.2 for 16 queries, 3.5 and 3.3 for 32, and 3.2 and 1.5 for 96. No search was timed with it alone. |

## What it costs, and what was taken back

| p99 ms | before | rarer passes | the trial |
|---|---|---|---|
| 800 a second, beside a user with 300 deep searches in flight | 241, 235, 260, 311 | 293, 534, 402, 580 | |
| The same in another series, just after a start | 302, 261, 1,451 | | 1,179, 878, 1,308 |
| Seven seconds later | 250, 321, 322 | | 479, 501, 661 |
| 400 small searches a second | 51, 34, 54 | | 48, 68, 104 |
| 1,500 of those, which fill the cores: p99; median | 740, 226, 93; 54, 40, 24 | | 1,360, 262, 243; 208, 24, 19 |

A flood looks like a burst until it has used up its credit, and others wait meanwhile. So both rules for one user's burst were removed, by "scheduler, scan: give a burst no credit and no more of a sweep after all".
They had come with "scheduler: let a user's burst go on credit" and "scan: let a crowded sweep take more of one user's burst". The second and third problems remain. Without users neither rule had any effect, so the first row of the result stands.

For the same reasons, passes become rarer only if 16 searches have lately met, and no user among several has over a third of them. At 400 a second 5 meet, and at 1,300 about 66.
**Those two conditions were added last, and were not timed.** On nearly full cores, a small vector search may still wait for the whole hold of 250 ms.

## What failed

These were switches in one build, changed between steps, and are in no commit. Most had one to three runs.

| | |
|---|---|
| Deep searches are not [long from the start](deep-searches-in-convoy.md), which was our first guess at the loss | No clear change in six comparisons |
| No divided shards, no hedges by lag, or a fixed rota, which were the next | The same. One run in six had hundreds of hedges, though. |
| Spreading the scans of 100,000 documents, as 0.8.0 does | Worse: 1,200 a second failed three times of three, and held when a node scanned alone. At that size 0.8.0 was no faster. |
| Scanning 200,000 alone; spreading filtered scans | No clear change |
| Sweeps count as 100 ms younger, or not at all, in place of 300 | No clear change; worse |
| Threads yield their core after each turn | Worse, with refusals in three runs of three |

**Two loops depended on how the program was built.** Without link-time optimisation, `array::map` stayed a call in the VNNI loop over whole rows, and made it many times slower. The shared exact products of three or four queries
were scalar, and took a twelfth of all CPU, where 0.8.0 spent next to nothing on them. Both are now plain loops. If the release build of 0.9.0 had the second fault, that could be the loss. We did not build it to see.

## What stands in the way

At the highest rate the cores are full, and no part is large. This profile is from before the changes, of the load `deep` at 1,100 a second.

| | % of 3.6 ms a search |
|---|---|
| Async threads: requests, rounds, frames and TLS, small answers and their signatures, writes | 41 |
| Fetching and multiplying codes | 20 |
| Bounds and lists | 13 |
| Finding and scoring `f32` rows | 13 |
| Keywords | 4 |
| Ordering hits, and large answers' JSON and receipts | 5 |

By arithmetic, full passes and AMX leave about 4 of the 20. The rows can't cost much less than they do: a lone top 10,000 reads 13,000 of 3 KB, and a core fetches 14 GB a second. So if bounds and lists cost nothing too, the rate would be
1.4 times the old one, and 1.8 times needs two fifths off the async threads as well.

Admission then takes the last tenth. It aims at the slow searches' wait, in which it counts the hold. A search that has waited 250 ms for room is passed by newer ones for 1.5 s, while those that run take only 200 to 500 ms. We left that rule alone, since its tests have thin margins.

## Planted bugs

The test of exact sums caught each of these in the AMX path: one query's start used for all, every group written to the first rows, a last stripe dropped, and a wrong shuffle.
That path has no twin of its own, so only a machine with AMX tests it. VNNI, AVX2 and portable code were run too, and NEON was not. No corpus with a basis was measured.
