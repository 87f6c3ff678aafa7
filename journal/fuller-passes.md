# Fuller passes

On a busy node a vector search waits up to a quarter of the latency goal, so that up to 128 searches share a pass. The wait
shrinks with the number of searches that have lately overlapped, so a lone one starts at once. All searches of a shard follow one
order of slices, and filtered scans of large shards go to the replica that runs the passes.

Figures are from an AMD EPYC (Zen 5, VNNI) whose other cores were overloaded, in an optimised build without LTO.

## The problem

A pass fetches every row however few searches it serves, and the faster kernel made that the larger part. A pass took 64 searches and waited 50 ms at most.
At the planned 375 unfiltered vector scans a second, 50 ms gather 19. With the old kernel, waits of 200 to 250 ms had saved 20 to 32%.

## The timetable

Fetching may use a sixteenth of the threads' time, and searches are held while it has used more. That scales with the shard, so cheap passes are soon repeated.

| option | verdict, by arithmetic |
|---|---|
| Only raise the longest hold | At five searches a second, a search would wait 200 ms to save a fifth of an almost idle node. |
| **Scale it by the most searches seen at once lately, in full from 32** | Two that overlap wait 16 ms at most. |
| Pace one endless pass | Half the latency for the same company, but threads would sleep between sweeps. Not tried. |

If as many searches are here as ever were lately, they may be all that a pool of clients can send, so all are released. So are they when 128 wait at every slice.
Keyword searches are never held, and their turns go before sweeps, as they did.

On 1.9 million rows and four cores, for the top 3:

| searches a second | CPU ms of a scan | median ms | p99 ms |
|---|---|---|---|
| 50 | 6.8 | 52 | 96 |
| 375, three runs | 2.44, 2.26, 2.41 | 115, 140, 166 | 274, 301, 309 |

What the longer hold gains by itself was not measured: our one comparison used a build that ignored the latency goal. Runs that began 6 s after the node's start, and one that began
after 12 s, had 28 to 77% of their searches fail. The node was probably not ready yet, but we did not record the errors.

## A quarter in place of a sixteenth

A cluster of 200 machines missed its latency goal with over a third of its cores idle, and with searches queueing for 350 ms. So we measured what the hold buys. One Zen 5 core searched 200,000 real embeddings in process,
with the default mix at evenly spaced arrivals. Each cell has two runs of 2 s, in turn, on a busy machine.

| searches a second | a sixteenth: p99 ms | CPU µs | a quarter (kept): p99 ms | CPU µs |
|---|---|---|---|---|
| 2,500, with a shard's quotas | 164, 135 | 314, 297 | 32, 35 | 355, 342 |
| 900, with the whole k | 168, 160 | 541, 543 | 43, 41 | 668, 708 |
| 5,000 with quotas, which fills the core | 208, 199 | 249, 267 | 266, 103 | 274, 257 |

The longer hold saved 12 to 23% of the CPU where that would have been idle, for four times the latency. On a full core it saved nothing clear, since the queue then fills the passes.
Neither a full shard nor a cluster has been measured with the quarter.

## One order

Each leader used to sweep its own slices, and everyone who waited there came along. So a search of one matter had that matter swept early for all, on every node,
which would mislead [predicted cutoffs](early-cutoffs.md). Now a search whose slices a much wider one waits for spends its turns on that one's pass.
The price is that it may take as long as an unfiltered search on a busy node.

## Where filtered scans go

Two thirds of them went to replicas without a pass, and took 4.3 ms there in place of 0.6 with the old kernel. The preferred replicas are three times as many nodes, which costs
frames. The coordinator doesn't know how much a filter passes, so it goes by the size of a shard that it holds itself: from 262,144 rows they go to the preferred replicas.
That limit is reasoned, not tuned. Learning it from the CPU that scans report would oscillate, since sharing is what makes them cheap.

## Bookkeeping

A sweep now looks its block up once for all searches, borrows the bits of a whole block, and takes the lock of a search's hits only when its cutoff has risen.
Waiters carry their user, and members are in a hash table. In profiles of a scan with the final cutoff, the scan's own functions, allocation and copying fell from about 18% to about 10%.
Those were of 600,000 and of 1.9 million rows, so some of that is the size. What remains is mostly each search's lock and counts, which four threads take in turn.
Slices of two blocks would halve it, and double the turn that a keyword search may have to wait for.

## The benchmark

`full_shard.py` flattered the program in three ways: filtered scans always had a pass to ride on, the latency goal was a minute so that nothing was refused, and all searches were one user's.
It now gives a program that spreads those scans a second process, for the replicas without passes. Requests still come over HTTP, which costs more than frames. The example `one_of_many` sends frames.
