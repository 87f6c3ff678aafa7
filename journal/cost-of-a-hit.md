# What a hit costs

Short ids are stored inline, hits are ordered by a radix sort, and ids are fetched a segment at a time. No single step
had been slow: the cost of a hit was spread over some thirty small passes. Together the changes cut a node's CPU for the
top 10,000 by keywords from 9.0 to 3.8 ms.

A short keyword search for the top 10,000 [missed its target](keyword-speed.md) of 2.5 times tantivy, and most of its time
went to ids and their order. Through HTTP, the protocol and the JSON cost several times as much again. So we followed one
hit from the scorer to the answer's bytes. No step stood out. There were some thirty passes of a few nanoseconds each.

## The result

`benchmarks/run.py text`'s probe, a million documents in five segments, on a quiet Zen 3. Three processes of the old
program (88d0225) and three of the new (about 10675a2) ran side by side, each on one core. Times tantivy at k = 10,000:

| terms | 2 | 5 | 12 | 2, stop words | 5, stop words | 12, stop words |
|---|---|---|---|---|---|---|
| before | 1.73 to 1.85 | 2.16 to 2.23 | 3.14 to 3.35 | 2.43 to 2.50 | 2.88 to 2.91 | 3.57 to 3.60 |
| after | 2.95 to 3.41 | 3.34 to 3.41 | 4.30 to 4.51 | 3.44 to 3.64 | 3.55 to 4.21 | 4.00 to 4.06 |
| before, median ms | 1.00 | 2.07 | 3.26 | 2.62 | 4.95 | 8.12 |
| after | 0.62 | 1.34 | 2.35 | 1.85 | 4.00 | 7.04 |

The old program does better here than the 1.48 that was measured beside the other rows, which compete for memory. Our
side still makes every id and puts them in order. **At k = 10 nothing changed**: 1.4 to 3.1 times tantivy, before and after.

One node's CPU for a whole request, on four shards of 3,000 documents with vectors of four dimensions, so that little but
hits is left. Medians of five alternating turns on a very busy machine. The new program has that day's other changes too.

| ms | keywords, k = 10,000 | vector, k = 10,000 | rank fusion, k = 10 | keywords, k = 10 |
|---|---|---|---|---|
| before | 9.0 | 9.5 | 2.3 | 0.29 |
| after | 3.8 | 5.8 | 1.8 | 0.30 |

## What was kept

- **Ids of up to 24 bytes are inline** (`compact_str`). Each was allocated by the scan, the frame's reader and the
  proof's caller. Longer ones, such as UUIDs, still are; we did not time those.
- **A radix sort of one word a hit**: the score less the best, the first bits in which the ids differ (four of a digit),
  and the index. Keys that tie on all that are sorted again the same way, so ids with varied prefixes cost another round
  and not a comparison sort. The proof and rank fusion use it too.
- **Ids are fetched a segment at a time.** If all have one length, the table of their ends is not read. In an earlier form
  of the loop that saved 10 to 12% of a two-term search, which ids of mixed lengths don't get.
- **The longest list skips the window's sums**, where the order of candidates doesn't matter, and a window's candidates
  go to the list of the best together.
- **Lengths take two bytes in memory.** That saved 1 to 9% of a search on the busy machine, where they missed the cache.
- **A shard's hits are a sorted list at the coordinator.** They were a tree, which each page of 1,024 rebuilt.
- **Hits are written straight into the answer**, and those that tie share the spelling of their score. A test holds
  the bytes to serde's.

## What lost

Each was a switch in one process, timed query by query against the code of that moment. None was committed but the first.

| | two terms, k = 10,000 | |
|---|---|---|
| `radsort` on the score and 32 bits of the id (0567046) | 11% of the profile | It counts by bytes: seven passes over 12-byte items. Ours makes four over 8. |
| Merging sparse lists in place of the sums | 3% faster | Letting the longest list skip the sums is aimed at the same cost, for any number of terms. |
| Trimming by a histogram, not `select_nth` | 2% slower | 8% slower with stop words. |
| Trimming at three times k | the same | 8% slower at k = 10 and 1,000. |
| Windows of 1,024 or 4,096 postings | the same | Up to 5% slower at k = 10. |
| Prefetching ids three times as far ahead, or huge pages for them | no gain | On the quiet machine the loop was bound by its instructions. |

## Wrong guesses

- On the busy machine the first changes seemed to save a quarter to a third, and the profile blamed memory. On the quiet one
  they saved 13%, and it blamed instructions. The second half of the gain came from that second profile.
- Our first comparison ran four new variants for each run of the old code, and showed top-10 searches 40% faster. They
  weren't: the new code's copy of the index was simply warmer. One against one, they were level.

## What is left

In the profile of a whole deep request no function has more than 7%. Printing the score has about 5%, and reading the
frames about 5%, which a packed page might halve. We left the frames and the Rust client's reader as they are, and did not
time a coordinator of 400 shards alone. A predicted threshold for keywords was not built: the target was met without it.
