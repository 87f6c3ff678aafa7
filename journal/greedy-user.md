# Beside a greedy user

A sweep now takes at most four more searches of any user than of the user who leads it, so one user's flood no longer makes everyone's vector searches long.
Checkpoints and merges pause while searches wait for their turns, because a low priority alone left them most of a core. Replicas charge small writes to
their users after applying them, and purges pass through admission.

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

## Charging small writes

A small write now names its account to the replicas, in the field that large writes already used, so older nodes read it too. Its decoding is charged to that account, and so is an equal part of the batch in which it is applied.

Applying does not queue as a turn. Every later search needs a committed write, so if a greedy user's writes waited for that user's share, everyone's searches would wait with them. The same holds for storing, since one call serves a whole group.
So the charge delays the writer's searches and large writes, and only admission bounds the rate of their small ones. The log doesn't say who wrote a part, so a replay is charged to no user.
