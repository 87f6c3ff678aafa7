# Reads off the scan threads

Cached bytes are still used in place from a map, but only after a bitmap from `mincore` has said that they are cached. Everything else is read in batches by other threads while
the search is parked, or by a thread that has first handed its core to a spare one. If the files don't fit in memory, f32 vectors are read past the page cache.

All figures are from four cores of an AMD EPYC (Zen 5) virtual machine that was very busy, with an optimised build without LTO. Differences under 20% are noise.

## The problem

Each vector that wasn't cached was a page fault on a scan thread. With a small cache, read-ahead on the mapped postings made each fault read 4.7 MB, and 99% of the searches missed.
A sector that couldn't be read killed the process.

## Cached bytes

| one random vector of 3,072 bytes, by `read_cost`, three runs | µs |
|---|---|
| `pread` from the page cache | 0.89 to 1.25 |
| Copied from a map | 0.41 to 0.59 |
| Of that, asking the bitmap | 0.01 |

[The format's design](segment-format-2.md) had no maps, and pinned vectors if there was room. That doubles their memory, and a phrase, which reads thousands of tiny ranges, would pay a system call for each.
A cache of our own would have to be sized against the heap. Neither was built.

The kernel's answer is believed for up to a second. With a cache of about 150 MB and 40,000 reads a second, which turns it over in under a second, 0.5 to 3.4% of the misses were still page faults.

## Parking, and handing a core over

Vectors, the lists of a ranking and the hits' records can be named before they are needed. So the job asks for them in one batch, and goes on in a later turn. Positions, a wildcard's lists and old versions are found
deep in synchronous code. Restarting that code after each miss would be quadratic, and coroutines would suspend it while it holds locks. So there the thread waits, and a spare one takes its core.

A job with too many survivors used to read them at once, in the middle of a shared sweep. If that needs the disk, it now drops the slices that follow and sweeps them again at the end. Otherwise one search of
duplicates would hold up all that share the pass.

## What a miss costs

| µs of CPU for each read, three runs | page faults | batches of 1 | of 4 | of 16 | of 1,024 |
|---|---|---|---|---|---|
| With io_uring | 58 to 71 | 97 to 136 | 37 to 53 | 19 to 24 | 13 to 15 |
| With it forbidden: `madvise`, then `pread` | | 66 to 136 | 36 to 55 | 19 to 21 | 15 to 19 |

We had expected 4 µs, as on another machine, and a clear gain from io_uring. Neither came. The time goes into waking threads and into the virtual device, so **a lone read costs more CPU than the fault did,** although it
no longer holds a core. io_uring stays because direct reads can't be batched without it.

## Keeping vectors out of the cache

With cutoffs, a search scored 3.0 vectors but made 4.0 to 4.5 reads. The others must have been posting lists that the vectors had pushed out. Our guess is that Linux doesn't count uses of a map with
random advice when it chooses what to evict. A vector is now read directly, unless it was also among the last 65,536 or so. That left 2.8 to 3.2 reads. The CPU time fell by less than the noise.
The earlier figure is a little too high, since that run's heap grew at the cache's expense. Measured in that way, direct reads left 3.5 to 4.1.

## A shard with a small cache

`benchmarks/small_cache.py rates --documents 700000 --cache-mib 229 --reads 21000`: the default mix as one shard of 400, in a closed loop. The cache is what the heap leaves of 5 GiB for five million documents.
A search of this shard takes about a seventh of the CPU but as many reads, so the disk is allowed seven times 3,000.

| searches a second, three runs | without cutoffs | with them | ms of CPU, with them | reads a search, without and with |
|---|---|---|---|---|
| All files cached | 6,314 to 6,447 | 5,286 to 6,697 | 0.47 to 0.58 | 0 |
| The small cache | 3,361 to 3,654 | 3,537 to 4,924 | 0.74 to 0.92 | 10.5 and 3.1 |
| And the slow disk | 1,986 to 2,043 | 3,895 to 4,711 | 0.75 to 0.90 | 11.1 and 3.2 |

By the medians with cutoffs, that is **77% and 74%, where 90% and 80% were wanted.** A second series gave 81% for the first. There is no cliff: p99 stayed under 400 ms with cutoffs and under 1 s without.

A full shard was not measured. If the reads add the same 0.25 ms to a search of 3 ms there, the small cache gives about 92%. But 3.1 reads allow only 970 searches a second on a disk of 3,000, whatever the code does.
The cure for that is fewer vectors for each search: closer bounds, or the later planes in memory. The next step for the CPU is to let the scheduler's threads submit and reap reads between their turns, which saves two wake-ups a batch.

## Hostile data

`small_cache.py hostile --documents 700000 --rate 80`, once, at 3,000 reads a second. One user keeps eight searches of a collection of 100,000 in flight, and the others send the default mix to the large one.

| the one user searches | median time and reads | the others' median and p99, ms | missed |
|---|---|---|---|
| nothing | | 18 and 131 | 0 |
| the large collection, with Gaussian queries | 1.3 s, 42 | 29 and 119 | 0 |
| Gaussian vectors | 0.11 s, 18 | 25 and 176 | 0 |
| vectors of two models | 1.2 s, 249 | 83 and 299 | 0 |
| 20 vectors, each with 2,500 copies and 2,500 near copies | 5.8 s, 1,791 | 92 and 336 | 0 |

None was refused. For the last three, the scores of each client's first eight answers were those that NumPy gives.

## A simulated disk that looked like a collapse

Simulated files now miss the cache one time in four. `an_overload_is_served_at_capacity_refused_promptly_and_leaves_no_trace` then served 0.57 of its capacity at five times the load, and 1.05 at twice.
We suspected admission, the guessed statistics and the new order of passes, and switching each off changed nothing. But five times the load by itself gave 1.00 to 1.08. The test measures its capacity before the first
checkpoint, and its second overload comes after it, when reads take up to 40 ms and a turn each. Those runs are about cores, so their files are all cached again, as they had been. An overload of a slow disk has no such test yet.
