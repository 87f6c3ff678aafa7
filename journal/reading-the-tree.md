# Reading the whole tree

We read the whole program along the path of a search and of a write, asking of each loop who chooses its length. That
found three small requests that could each occupy a node, which the fuzzers had missed because their inputs are tiny.
All three are mended, and the entry ends with what we would design differently.

We followed one search and one write from the socket to the disk, and asked of each loop who chooses its length.
That found no wrong answer and no way to lose a write. It did find three places where a client chose *both*
factors of a product. Each factor had a limit, and the product had none.

Each was run against one node, before and after its fix: the dev profile, a very busy machine, one run each.

| request | before | after | fix |
|---|---|---|---|
| An unknown path of 20,000 bytes. It needs no key. | 7.2 s of CPU on an async thread | under 10 ms | No spelling is sought beyond 256 bytes. |
| `in` with one value 100,000 times, which 5,000 documents hold | 3.6 GB, 3.5 s of CPU | 0.1 GB, 20 ms | Each value's holders are read once. |
| Highlights for `a OR a OR ...`, 5,000 times, in 20,000 `a`s | 3.2 GB | 66 MB | Marks are merged as they grow. |

The first compared the path with guesses that were filled in from the path itself, so both strings were the
client's. The other two grow to any size with a larger request or corpus, and every replica would fail alike.

The fuzzers reach the last two and saw nothing: their inputs are at most 16 KiB, and their corpus is tiny. They find
what is wrong at any size, and not what is merely quadratic.

Two kinds of work also outlived their search. Highlighting kept a thread busy after the deadline, and now stops at
the next token. A filter without `match` could not be cancelled within a segment, and now can be between clauses.

And two kinds of reply escaped the budget for answers, which we saw but did not provoke. A receipt repeats its
request, of up to 64 MiB, and only the hits were charged. A refusal could quote as much, and is now cut at 8 KiB.

## The outer crates

A second reading covered the command line, `files`, `archive`, `launcher`, `client`, most of `api`, `server` and `chaos`, the
Python client and the scripts that run the benchmarks. It found no bug, no public item without a user and no unused dependency. What was doubled:

- Receipts and seals each checked a signature in their own words. `signature::check` does it for both.
- `archive`, `bench` and `client::Failover` each had a retry loop. We had left them because they give up at different times.
  But their pauses were the same, so `client::retry` takes that one rule from its caller.
- `index` and `postings` used two versions of `hashbrown`.

A page of history was outside the budget for answers, and no longer is. The longest functions are the table of routes and
the tables of faults, which read better whole. The recorder in `chaos` speaks HTTP by itself and retries at a fixed pace on purpose.

## A third reading: what the simulation has no model of

The simulated disk fills up and loses power, but every read of it succeeds. It has no owners, and blocking work never waits for a
thread. So this time we asked of each read what happens if it fails, and of each pool who can fill it. Each fault was first shown on
the code as it was, and each fix but the last has a test.

| what we did | what happened | fix |
|---|---|---|
| Left three nodes without file descriptors during a scrub | Any failed read counted as damage. All replicas gave themselves up, and the shard stayed lost when the shortage was over. | A shortage of descriptors, memory or maps is not damage. |
| The same while the log of parts was swept, as after a purge or a drop | The sweep copied the needed parts that it could read, which was none, and **deleted their file**. | A file goes only once they are copied or surely lost. |
| Ran the unit under systemd, with a `lost+found` on the data disk | The node syncs its whole folder at the start, could not open that one, and never started. | It is left alone. |
| Sent 40 searches with slow highlights to a node of two cores | They took all its blocking threads. A write waited 5.1 s, until their deadline, which the client chooses. | At most 16 threads highlight. |
| Highlighted a `match` in one document of 60 MB | The node's memory rose by 2.0 GB, which no budget knew of. | Only as many tokens are held as the longest phrase has. It now rises by 0.17 GB. |
| Restarted a node on a disk that was really full | It said that it was waiting for other voters. | It names its disk. |
| Wrote 32 documents of five million zeros each | They pack into next to nothing, so nothing kept them from one merge, at 7 bytes of memory a token: 1.1 GB, and rising. | A token counts for at least 2 bytes of a merge's limit: 0.6 GB. The worst case is still about 7 GB. |
| Connected to the peer port of a node with no descriptor left | It tried to accept without a pause, and took over a core. | It pauses, as the HTTP port did. |

The second needs a failing read in the moment between a write and its checkpoint, on a majority of the replicas, to lose the write for good.
On a single node that is one failure. Nothing suggests that it ever happened.

The reading took in all that a node runs, the command line and both clients. It found no wrong answer. It found no public item without a
user either, and little that was doubled: three estimates of a document's size now share one. Three types were named `Pace`, and are now
`transport::Bucket`, `scan::Allowance` and `server::WriteTurns`. The last looked needless, and
[is not](loading-and-size.md#does-the-quarter-make-the-turns-needless).

## Seen and left

- A token has no greatest length, and neither can the test of one wildcard against one token be stopped.
- A cancelled highlight still cuts the rest of its document into tokens, though it does nothing with them.
- Sixteen slow highlights made all others on that node wait. Now up to 1 MiB of text is first tried for a million steps, on four threads
  of its own (0014e47). Twelve slow ones still hold up longer texts.
- The frames that wait for a peer are now bounded by their bytes, but for each peer: 256 MiB. The sum [has since got a bound](links.md#what-waits-for-peers).
- The voters keep every write's idempotency key for a day, also one that the cluster drew itself. Only the rate of writes bounds them.
- After a read error of any other kind, a replica doesn't look at its own files again until its node restarts.

## What we would do differently

- **One account of memory for a request.** Bodies, candidates, fetched documents, answers, parts and bytes for each
  peer have a budget each, of several types. What is allocated between them belongs to none.
- **One way to cancel blocking work.** `Host::blocking` could hand its closure a flag that dropping the future sets.
  Now the scan has one mechanism, highlights another, and the rest none.
- **Messages that can evolve.** Postcard enums made the protocols quick to write and rule out a rolling upgrade.
- **A `Node` that hides its parts.** The server reaches through it to the log, the searcher and replication.
- **Other names** for the words that had several meanings. They have [since been changed](names.md).
