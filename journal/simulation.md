# Simulating the cluster

The simulation runs real nodes, Raft included, on one thread with a simulated network, disk and clock. A seed decides
every fault and delay, so any failure can be replayed exactly. It finds the bugs that need several rare events in one
order, but leaves out TLS and HTTP, which the [fault runs](fault-runs.md) cover.

**Problem.** The model checks cover small abstract worlds, and real processes give a few faults a second
and never the same run twice. Neither finds the bug that needs five rare things in one order.

**Decision.** Run the real `Node`, openraft included, on one thread. Each process is a tokio runtime with
a paused clock, stepped 5 ms at a time. So a pause is not stepping it, a crash is dropping it, and a fast
clock is stepping it further. Production code keeps plain `tokio::spawn` and `tokio::time`.

- **turmoil** steps runtimes in the same way, and we read it first. But what it simulates is TCP and UDP, so
  each run would pay for TLS and HTTP/2, and a stream never repeats or reorders a message. We did not
  build that variant. The price is that tonic, TLS and the HTTP port are outside the simulation; `tideline chaos`
  covers them.
- **The disk** keeps what was synced, and a random prefix of the rest, folder by folder. As on Linux, a failed
  sync drops its bytes while they stay readable. A machine can also stop after any one disk operation.
- **Each run draws about half of the kinds of fault**, so that those strike often enough to meet. Faults overlap
  freely, but for one rule: only one disk at a time may have lost what it had synced.
- **Small thresholds** bring compaction, merges, copies, scrubs and moved votes into 25 simulated seconds.
- **After the faults** every node must become ready, every write must be acknowledged, and every node must serve
  the whole collection. Then each answer of the run is held against the reference.

A run has about 20 faults, 130 writes and 140 served searches, and takes 0.3 s of CPU in a release build.
A test checks that a seed replays to the same trace of deliveries.

## Runs

| commit | seeds | faults | writes | searches checked | wrong, short or lost | never recovered |
|---|---|---|---|---|---|---|
| `3bcccab` | 0 to 1,563 | 31,148 | 207,851 | 215,953 | 0 | 4 |
| `70202c0` | 100,000 to 199,999 | 2,032,853 | 13,197,465 | 14,395,487 | 0 | 6 |
| `8849137` | 200,000 to 299,999 | 2,032,643 | 13,131,034 | 14,384,469 | 0 | 0, but see below |
| `801e8e9` | 97,375 of 400,000 to 499,999 | 1,977,924 | 12,821,328 | 14,032,451 | 0 | 0 |
| `1e98894` | 1,000,000 to 1,099,999 | 2,036,438 | 13,953,921 | 15,232,108 | 0 | 0 |
| `3b5b829` | 65,000 from 2,000,000 and 35,000 from 2,100,000 | 2,032,598 | 12,922,216 | 13,271,611 | 0 | 0 |

The totals are of the runs that passed. [Bugs found](bugs-found.md) has each failure.

On `8849137` one seed, 295992, failed in a third way: a purged note stayed on a disk, in a file that no manifest named.
`801e8e9` mends that. The seed fails before the fix and passes after it, and so does a staged test, which stops an erasure at each step.

The run on `801e8e9` was stopped for time with 2,625 seeds unfinished, and we kept no list of them. To see whether any hangs, we ran the
end of the range again on the same code, 125 seeds to a process with a limit on its CPU. All 35,500 from 464,500 to 499,999 ended and
passed. The other 64,500 were not run again.

On `1e98894` every seed ended and passed. It is the first run with relays, which half the processes use, and with reads through other
voters. It was not repeated on `a00251c`, which changes only how a `match` reads a few letters after a space.

## What we learnt

- We expected wrong answers and got none. But for that note, every failure was a cluster that stayed safe and never came back,
  and every one was in voter recovery, the part that adds most to Raft. Requiring progress found them all.
- The two causes behind the last six each struck once in 33,000 runs. The 300 seeds in CI would never show them.
- **A seed is a weak regression test.** Any change to the timing of messages makes it another run. Seeds that
  failed are kept, but those two causes also got staged tests, which fail without their fixes. The first two
  drafts of one such test passed without its fix.
- It lets one disk at a time forget, so it missed [a fork](voter-recovery.md#changes-of-voters-and-the-hole-that-they-showed) that needs
  a former voter to forget too.
- It can't see a race inside one blocking call, such as a write that lands during a merge, because those run
  whole. Nor did it see a rejoin that never catches up under steady load, because its load ends.

## The harness read the real clock

On a starved machine, 21 of 300 new seeds failed because a healed node never became ready, and the three that we replayed passed. The harness asked
each node whether it was ready from outside that node's runtime, where tokio gives the real time. A node is ready only if it has heard from a leader lately.
Simulated time usually runs far ahead of real time, so every announcement seemed new, and a node that had long been cut off passed for ready. When
real time ran ahead, every announcement seemed old.

Stopping the process for 170 s made 3 of 6 seeds fail. The harness now enters the node's runtime before it looks, and the same six pass, with the same totals
whether the process is stopped or not. The check is stricter than it was, and the faults that wait for a ready node now wait for one that really is.

After that, the 200 seeds of the two batches with failures passed, and so did 6,800 new ones: half ordinary, a quarter with shortages, and a quarter in which a collection goes from two replicas to as many as five.
