# Reading the whole tree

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

## Seen and left

- A token has no greatest length, and neither can the test of one wildcard against one token be stopped.
- The frames that wait for a peer are bounded by their number, not their bytes.
- Beside `Document::total_bytes`, answers and pages of history each estimate a document's size in their own way.

## What we would do differently

- **One account of memory for a request.** Bodies, candidates, fetched documents, answers, parts and bytes for each
  peer have a budget each, of several types. What is allocated between them belongs to none.
- **One way to cancel blocking work.** `Host::blocking` could hand its closure a flag that dropping the future sets.
  Now the scan has one mechanism, highlights another, and the rest none.
- **Messages that can evolve.** Postcard enums made the protocols quick to write and rule out a rolling upgrade.
- **A `Node` that hides its parts.** The server reaches through it to the log, the searcher and replication.
- **Other names** for the words that [ARCHITECTURE.md](../ARCHITECTURE.md#words-with-more-than-one-meaning) lists.
