# Beside a greedy user

A sweep now takes at most four more searches of any user than of the user who leads it, and checkpoints and merges pause while searches wait for their turns.
Replicas charge small writes to their users after applying them, and purges pass through admission. The targets are now met except for p99 beside a bulk load,
but [a last comparison](#how-much-of-that-is-these-changes) could not show that the first two changes are the reason.

## The problem

The test is 500 users at 0.5 R beside one with 300 requests in flight, where R is the rate that 005fbfd holds for a minute. The targets are under 1% missed, a p99 under
300 ms, and a quarter for the one of what it gets alone. With [the first scheduler](one-scheduler.md#results) almost nobody missed, but p99 often did. These later runs were alike.
They had three nodes of two cores with 66,000 documents each, and lasted 10 s. R was 2,376, found on another machine of that kind.

| the one sends | others missed, %: 005fbfd | then | their p99, ms: then | the one got, % of what it got alone: then |
|---|---|---|---|---|
| top-10,000 searches | 81, 81, 79 | 0.01, 0, 0 | **472**, **587**, **355** | 41, 55, 48 |
| wildcard counts | 34, 92, 99 | 0, 0, 0 | 151, 133, 293 | 37, 47, 38 |
| one-document writes | 77, 90, 83 | 0, 0, 0 | **679**, **368**, **396** | **14**, 29, **22** |
| a bulk load | 16, 15, 0.8 | 0, 0, 0 | **449**, **417**, **384** | 47, 50, 50 |

We blamed work on the async threads that no turn is charged for, above all decoding and merging 10,000 hits, and planned to move that into turns. **That guess was wrong,** and we never built it.

## The profile

The same rig on a faster Xeon, whose other cores were busy with builds. The others sent 2,200 searches a second, and each run began from the same data. We took each thread's time on a core and
its time waiting for one from `/proc/PID/task/*/schedstat`, each search's phases from its profile, and symbols from `perf`. The figures are cores, of six:

| beside | async threads: ran | waited | turns: ran | waited | applying and syncing | low priority | slowest 2% of the others, ms: log | scan |
|---|---|---|---|---|---|---|---|---|
| nobody | 1.80 | 1.21 | 1.92 | 0.98 | 0.08 | 0 | 17 | 78 |
| top-10,000 searches | 1.95 | 2.23 | 3.76 | 2.12 | 0.08 | 0 | 87 | 157 |
| one-document writes | 2.09 | 2.64 | 2.25 | 2.23 | 0.86 | 0.21 | 59 | 189 |
| a bulk load | 1.69 | 3.05 | 2.04 | 2.66 | 0.51 | 1.54 | 60 | 277 |

- **The async threads do little more work, but wait twice as long for a core.** The deep searches add a twelfth to their time.
- **The slow searches are vector searches, and slow in the scan.** A light user's sweep also served up to 63 of the greedy user's searches. They were charged for that, but the light user had to wait for it.
- **A checkpoint took up to a whole core of a node's two,** despite a niceness of 10, while the threads of searches queued on the other. The slowest searches then took 600 to 800 ms, against 150 between checkpoints.
  [An earlier entry](loading-and-size.md#the-38) found why: Linux does not count such a core as free.
- **The rest of the tail is the benchmark's bursts,** one second in five at 1.5 times the rate. The searches then need five sixths of the cores. We first took these for the allocator, which returns memory every five seconds.

## What we tried

Each figure is one run of 8 to 12 s, with switches that were never committed. The same run can differ by half, and other changes came in meanwhile, so compare only within a row.

| beside | change | others' p99, ms: without | with | the one's rate |
|---|---|---|---|---|
| deep searches | **At most four of any other user's searches in a sweep (kept)** | 248, 293 | 122, 180 | no lower |
| | At most 16 | 248, 293 | 149 | no lower |
| | A thread yields its core before the turn of a user who is over their share | 248 | 151 | 11% lower |
| | The same, on top of the first | 122, 180 | 101, 108 | 3 to 11% lower |
| | A time slice of 0.5 ms for async threads, by `sched_setattr` | 248 | 157 | the same |
| a bulk load | **Checkpoints and merges pause while turns wait (kept)** | 395, 404, 617 | 286, 290, 312 | no lower |
| | Two threads for long turns, not six; niceness 16; long slices for them; short ones for async threads | 331 | 451; 567; 570; 335 | the same |
| | `SCHED_IDLE` for all threads of low priority | 404, 617 | 266, 400 | a sixth lower |
| | Indexing pauses too | 305, 371 | 247, 289, 391, 516 | 7% lower |
| | A write that is larger than the limit on writes waits before it begins | 254, 248, 281 | 195, 285, 253 | 9% lower |
| | The same, beginning at 0.6 of the limit | 254, 248, 281 | 225, 248, 231 | 23% lower |
| small writes | A write waits for a turn of its user before it joins a group | 309 | 346 | the same |
| | A group waits 40 ms for members and for the group before it, not 16 | 309 | 180 | 36% higher |
| | It waits 64 or 128 ms, but only for the group before it | 171, 192 | 178, 164; 159, 175 | the same |

Yielding works, but the target is met without it, and it takes from a greedy user whose share of wildcard counts is already near the quarter. The longer wait for a group's members would add to
every small write's latency, whose median must stay under 20 ms. The pauses before large writes cost more rate than they surely gain.

The limit on a sweep is relative to the leader's user, so that two busy users still share all their sweeps. Requests that name no user count as one user's, and are not affected.

A checkpoint's pause ends at the latest when it has had a tenth of a core, which is what its niceness was meant to leave it. That is why we took this and not `SCHED_IDLE`, which can starve it.
It holds no lock meanwhile that a search or a write needs. The second thread of a checkpoint, which rotates the vectors of large shards, does not pause.

## Results

The rig of the profile, with `benchmarks/load.py --seconds 10 --check`, and old and new in turn. R was 4,400, which 005fbfd held there for a minute. New is b4beec4, so it has every other change of that day.
The machine's other cores were busy. All 1,333 sampled answers equalled the reference.

| the one sends | others missed, %: 005fbfd | new | their p99, ms: new | the one got, % of what it got alone: new |
|---|---|---|---|---|
| top-10,000 searches | 55, 76, 70 | 0, 0, 0 | 135, 192, 136 | 36, 32, 32 |
| wildcard counts | 18, 25, 24 | 0, 0, 0 | 87, 84, 90 | 33, 30, 27 |
| one-document writes | 82, 80, 81 | 0, 0, 0 | 161, 169, 166 | 45, 41, 41 |
| a bulk load | 0, 3.9, 0.4 | 0, 0, 0 | 279, **350**, **396** | 52, 52, 46 |

**Beside a bulk load p99 is still too long on this busy machine,** though not on the quiet one below. The slow searches are those of the bursts. A node's searches then use 145 to 170% of a core, of 200, and would take more. The load keeps 30 to 55%: some 20 for parsing and
indexing, 15 for applying, which merges segments in memory at an ordinary priority, and up to 20 for checkpoints and copies. Admission learns of a burst only as its searches end, and always lets one write run on each coordinator.
Each run also keeps the replaced documents of those before it, which may be why the later ones are worse.

### How much of that is these changes

We then ran the commits just before and after them, 58f48bd and 39da8cf, in turn. The machine was busier still, with a load average of 45 to 65 on 32 cores.

| | before | after |
|---|---|---|
| CPU of a search of the default mix at 0.7 R, ms | 1.79, 1.57, 1.83, 1.77, 1.77, 1.83 | 1.78, 1.69, 1.91, 1.84, 1.77, 1.75 |
| p99 beside deep searches, ms | 128, 131, 138, 362, 121, 152 | 121, 168, 107, 136, 198, 252 |
| the one's share of them, % | 38, 34, 34, 19, 25, 26 | 37, 37, 28, 27, 25, 25 |
| p99 beside small writes, ms | 143, 203, 240 | 166, 283, 248 |
| p99 beside a bulk load, ms | 369, 461, 594, 313, 404, 501 | 347, 620, 450, 486, 325, 563 |
| bulk writes a second alone, just afterwards | 21, 23, 20, 25, 25, 25 | 21, 19, 21, 22, 21, 21 |

That showed no gain from either change, and no clear cost to the default mix. The load alone was about a tenth slower, perhaps because paused merges were still to be done.
So we ran the same two commits again, in turn, on a quiet machine with AVX2, at an R of 2,376. Each run had a new cluster, and no answers were checked.

| | before | after |
|---|---|---|
| p99 beside deep searches, ms | 286, 263, 306 | 172, 152, 160 |
| the one's deep searches a second, beside the others; alone | 140, 142, 103; 283, 291, 222 | 136, 122, 126; 204, 244, 239 |
| p99 beside a bulk load, ms | 470, 365, 583 | 252, 270, 250 |
| the one's bulk writes a second, beside the others; alone | 12, 16, 12; 23, 23, 22 | 11, 14, 12; 25, 25, 22 |

**There both changes cut p99 by over two fifths, and meet the target, so they stay.** The busy machine had hidden that. The greedy user's deep searches may be up to a sixth slower when they run alone, though the ranges overlap.

## Charging small writes

A small write now names its account to the replicas, in the field that large writes already used, so older nodes read it too. Its decoding is charged to that account, and so is an equal part of the batch in which it is applied.

Applying does not queue as a turn. Every later search needs a committed write, so if a greedy user's writes waited for that user's share, everyone's searches would wait with them. The same holds for storing, since one call serves a whole group.
So the charge delays the writer's searches and large writes, and only admission bounds the rate of their small ones. The log doesn't say who wrote a part, so a replay is charged to no user.

## Deep searches, again

[Fuller passes](fuller-passes.md) brought the others' p99 back to about 500 ms. Their unfiltered vector searches took 260 ms longer than their keyword searches, which is the longest hold:
the greedy user's passes used up the timetable's budget. A sweep of a hundred deep searches was also one long turn. These are single runs on a busy Zen 5, with three nodes of two cores, 30,000 documents each, and 1,300 searches a second.

| | others' p99, ms | the one's searches a second |
|---|---|---|
| Without the greedy user | 82; later 143 to 199 | |
| Before | 492, 398, 468 | 305, 251, 274 |
| A ninth of the concurrency for a heavy user | 523 | 86 |
| A niceness of 5 for turns | 411 | 254 |
| The budget charged by the cheapest recent sweep | 342 | 265 |
| No hold for a user who is outnumbered | 316, 244 | 154, 192 |
| **And at most 16 deep searches in a sweep** (a0804902) | 213; later 488, 153, 842 | 160 to 184 |
| And yielding the core before the turn of a user who is over their share | 152, 145; later 195, 207, 276 | 116 to 151 |

Release builds then ran in turn on an AMD EPYC without AVX-512, with 66,000 documents a node, for 8 s each. No answers were checked.

| others' searches | `c7f73982` | `c42e3f13` | that with yielding, after a restart |
|---|---|---|---|
| p99 alone, ms | 114, 131, 94 | 276, 293, 293 | |
| p99 beside the greedy user | 1,087, 702, 543 | 1,055, 345, 302 | 185, 154, 352 |
| Median beside the greedy user | 96, 75, 69 | 43, 40, 44 | 32, 32, 40 |

So the target of 256 ms is missed. **Their p99 alone has also more than doubled.** Those runs began seconds after a start, and the longer hold is the likeliest cause, but we did not check that.
The worst runs on the busy machine had one or two bad seconds, whose cause we don't know either.

In exchange for the new rule, the factor that lowered a heavy user's concurrency limit has gone (8c7d0ef0). In the simulation nobody else misses a search without it, but 11% of a flooding user's own answers are late, against 5%.
Yielding is the best next step. We left it out because it costs the greedy user up to a third, and we had no second mechanism to remove for it.

## Yielding after all

One run with a p99 of 824 ms explained the bad seconds. They are the benchmark's bursts. The slow searches then waited for the log and the network, and hardly for turns, and the voters even replaced their leader as late.
So the async threads were behind. Linux gave them half of each core, and the greedy user's turns the other half, since the fair queue can't see that other users wait elsewhere.

These are runs of 6 s in turn on a busy Zen 5 without LTO, with three nodes of two cores, 20,000 documents each, and 1,300 searches a second. Nobody missed a search, and no answers were checked.
Without the greedy user, p99 was 40 to 53 ms at 1,820 a second.

| a thread yields its core | others' p99, ms | the one's searches a second |
|---|---|---|
| Never | 204, 366, 257, 195, 364, 230 | 212 to 258 |
| Before the turn of a user who is over their share | 289, 387, 212, 132, 100, 129 | 145 to 223 |
| Before every turn (58705f0e) | 76, 89, 67, 106, 131, 117 | 140 to 206 |
| Never, in a later series | 240, 166, 306, 490, 191, 210 | 193 to 255 |
| **Before the turn of a user who is 5 ms ahead, while others are served too** (f54b9766) | 136, 106, 334, 166, 75, 62 | 130 to 238 |

Our first rule was unreliable, probably because a greedy user hovers around the allowed lead of 10 ms, and so is often just within it. Yielding always is the best for latency,
but it cost a lone user's closed loop on one core up to 21% in a release build. The kept rule takes half the allowed lead as its sign. A lead never shrinks while its user is alone,
so the rule also ends after 50 ms in which nobody else was charged.

It halves the median p99, and takes about a sixth from the greedy user. Beside wildcard counts, p99 was 29 and 30 ms against 52 and 109, and the one kept 29% of their rate alone, against 40%.
Closed loops of 1, 3 and 500 users ran at 0.87 to 1.06 times their rates, where a cell that never yields gave 0.93.

Near the highest rate, yielding may not help. Release builds ran side by side on a slower machine, with 66,000 documents a node, where the others' 1,190 searches a second took 60% of the cores on average.
Their p99 was 1,644, 1,028 and 1,059 ms with `c7f73982`, which missed 1 to 6%. It was 600, 657 and 565 without yielding, and 478, 985 and 520 with the first rule. The kept rule has not run there.

## The kept rule in a release build

`benchmarks/load.py --programs OLD NEW --highest 2376 --cases deep --seconds 10 --check` ran release builds of `c7f73982` and `a9a3e30a` in turn, on an AMD EPYC (Zen 3, no AVX-512).
That is three nodes of two cores with 66,000 documents each, and 500 users at 1,188 searches a second. We kept R from an earlier machine of that kind. Other benchmarks ran on the other 24 cores, and each run's 64 sampled answers were right.

| beside 300 deep searches | `c7f73982` | `a9a3e30a` |
|---|---|---|
| The others' p99, ms | 720, 886, 597 | 308, 178, 84 |
| Their searches missed | 0.36%, 0.33%, 0.24% | none |
| The one's searches a second | 133, 94, 116 | 73, 72, 118 |
| The same, alone | 242, 208, 180 | 251, 260, 282 |

The median p99 is a quarter of the old one, and the greedy user gets 37% less. Two runs meet the target of 256 ms, and the first, just after the load, misses it. These runs compare whole releases, so they don't say what yielding gains by itself.
