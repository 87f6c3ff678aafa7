# A whole request

A node that holds every shard now does a small vector scan by itself, and keeps the start of its heap in huge pages.
With all searches in one matter, the first gains 1.27 times on shards of 300,000, and the second about a twentieth on shards of 30,000.
A search still costs five times the limit, in hundreds of small parts, and the target of 1.5 times the rate of 0.8.0 is missed.

## Where the time goes

Three nodes of eleven threads and the load shared a quiet AMD EPYC of 32 cores, with AVX2. There were three shards of 30,000 documents, 20 writes a second, and 1,000 clients
in a closed loop with the default mix, all in one matter. They got 20,200 to 22,100 searches a second. The CPU of each kind of thread was measured there. Its division into parts is from
3,400 call stacks of `a73de8bc` on a very busy Zen 5, with the kernel's time under its caller, and so is rough.

| µs of CPU for a search | measured | limit | how the limit is counted |
|---|---|---|---|
| HTTP/2 and its socket | 115 | 25 | Two system calls, and copying 12 KB |
| The router, its layers, the key and the request's JSON | 115 | 5 | Parsing 2 KB. The cluster had no keys, and so no audit log or TLS |
| Admission, the coordinator and the proof | 95 | 5 | Merging 250 hits, the mean of the mix |
| The worker, and its frames | 35 | 0 | |
| Statistics, and text scans on the async threads | 50 | 15 | 60 look-ups and a few blocks, in seven searches of ten |
| The receipt and the answer; of which the signature | 50; 25 | 30 | The signature, and writing the hits |
| Reading the log, and all else between nodes | 55 | 2 | One read for a hundred searches |
| Tokio | 45 | 0 | |
| **The async threads** | **544 to 584** | **82** | |
| **The scheduler's threads:** sweeps, exact vectors, deep texts and large answers | **369 to 400** | **95** | In every second search 3,100 codes of 400 bytes, and 110 vectors in the mean, at 10 GB/s |
| The load generator | 215 | | |

The kernel has a tenth of the nodes' time, and they switch threads 2.5 times for a search. Allocation has about 6% and copying 3%. No function has 5%.

A fifth of the cores is idle. Of a search's 45 ms, 4 are the wait for its first thread, 25 are the read of the log, and 3 are the scan. The rest is in the client and the sockets.
The loop doesn't record its slowest searches. With half of the searches in a matter, the scheduler's threads take 1,170 µs and the async ones 730.

## What each change gains

One program with switches ran each way in turn, three times, for 1.8 s after a restart. **Those are short runs, whose answers were not checked,** and the large shards had only 25 s to merge.

| shards of | searches | change | searches a second: without | with | ms of CPU: without | with |
|---|---|---|---|---|---|---|
| 300,000 | in one matter | Filtered scans stay on their coordinator | 8,246, 7,618, 7,761 | 10,144, 9,878, 9,738 | 3.25, 3.38, 3.43 | 2.69, 2.72, 2.77 |
| | the mix | | 4,720, 4,212, 4,438 | 4,916, 4,869, 4,684 | 6.08, 6.54, 6.42 | 5.81, 5.84, 6.09 |
| 30,000 | the mix | All scans do | 12,596, 12,573, 12,270 | 13,905, **12,058**, 14,286 | 1.96, 2.00, 1.92 | 1.75, 1.72, 1.69 |
| | in one matter | Huge pages for the heap's first 256 MiB | 19,768, 22,188, 19,768 | 22,069, **22,137**, 20,234 | 1.04, 0.95, 1.02 | 0.90, 0.93, 0.98 |
| | the mix | | 12,253, 12,422, 12,109 | 12,596, 12,573, 12,270 | 2.02, 2.03, 1.98 | 1.96, 2.00, 1.92 |

**Scans that stay.** From 262,144 documents in a shard, every filtered vector search was spread over all nodes, so that it could share a pass. But a matter is a thirtieth of the shard in the mean, and few searches of the same one meet.
Each further node cost its frames and its own best hits, and a weighted sum needed a round of statistics. A search in a scope was even taken for an unfiltered one.
The rule now counts the matter's own rows, and spreads from eight slices in all, which are 131,072 rows (`search/src/spreading.rs`). The runs show a gain at 90,000 rows and for matters of up to 118,000. We don't know where it ends.

Our first rule was in rows, and failed both simulated tests of a greedy user. A simulated slice has 16 rows, so their scans of 75 turns stayed on one node of two cores. That price is real: a scan that stays
has a third of the cores, and a third of the company in its passes. So the bound is now on the turns. Those tests therefore don't exercise the scans that stay.

**Huge pages** for the whole heap took the CPU from 1.00, 1.07 and 1.05 ms to 0.94, 0.98 and 0.96. But Linux refills a huge page of which the allocator has given parts back, so a heap that was large once could stay so.
Only its start gets them, a 32nd of the limit and at most 256 MiB, which bounds that waste.

## What gained nothing

The first four rows have the mean of three runs in one matter, on shards of 30,000.

| tried | result |
|---|---|
| The program's 72 MB of code in huge pages | 1.07 ms against 1.04. We had expected misses of the instruction TLB to be the limit. |
| Four connections to each node, in place of one | 1.04 ms, and as much idle time. We had suspected the connection's one task. |
| Five async threads in place of eleven; tokio's shared queue every 61 tasks in place of 2 | A tenth fewer searches; no change |
| A second runtime for HTTP, so that the log doesn't queue behind searches | The read fell from 25 ms to 7, but the rate stayed and the CPU rose by 6%. |
| Three reads of the log at once; no writes at all | No change in the read's time, or in the idle time |

So the idle fifth is not the log's, the writes' or the connection's alone. Our remaining guess is that Linux puts woken threads behind others on a machine that is this full. Nothing shows that yet.

## The recycling allocator

A second reading of `runtime/src/recycling.rs` found no fault. A block always returns to mimalloc with the layout that it came with, a thread's stacks have no room before its destructor is registered or after that has run,
and `realloc` copies no more than both blocks hold. Its one unchecked demand, that a process wraps only one allocator, holds in both programs.
With its stacks turned off, a search took 1.13, 1.14 and 1.20 ms against 1.00, 1.07 and 1.05, and the mix 2.14, 2.15 and 2.13 against 1.95, 1.96 and 2.01. So it stays.

## A profile-guided build

Three fifths of the time is in code that runs once for a search, so this is the largest general gain left. It is built, in "build: guide release builds by a profile", and "build: use no profile" takes it out again. [It has since been measured, and is back](profile-guided-builds.md).

- **A plain `cargo build --release` gets it** through a wrapper of rustc that `.cargo/config.toml` names. A flag there won't do, since its path would be relative to each library's own folder.
- **The profile outlives other changes.** Cargo puts a hash of a crate's version, features and dependencies into every symbol, and the wrapper leaves those out. A build in another folder, with other features and with LTO, found the counts of `blake3`.
- **It needs one unit of code for each crate,** because a private function is named by its unit. That is the price. The build that counts took an hour of CPU on a busy machine, of which the crate `server` alone had over eight minutes on one core.
- The profile has 8,800 functions and 4 MB. The kernels and all that is rarely run are left out, so they are built as before.
