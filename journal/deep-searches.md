# Deep vector searches

Rescoring reads several full-precision vectors side by side, and checks and scores each in one pass. A scan for many
hits also estimates its final cutoff early, to keep its list of candidates short. The top 10,000 still costs more than
its target, because each vector takes at least 150 ns to read.

The top 10,000 of a million vectors cost 24 ms, where the top 10 cost 3 and the target allows 4.5. So about 20 ms went on
depth alone. [Reading late](sharing-the-sweep.md#reading-late) had taken a read to cost 1 µs and left it there.

Unless it says **quiet**, a figure is from a Zen 5 with AVX-512 at a load average of 50 to 110, where times wander by a factor
of two or more within a minute. Ways of reading were therefore timed in turns of a few milliseconds, and designs were compared
by counts and by shares of a profile. The examples are `read_rate` (index) and `scan_cost` (scan).

## What a read must cost

A throwaway C program read 10,000 scattered rows of 3 KB, in address order, from 3 GB. Nanoseconds a row, best and median of 21:

| | huge pages | 4 KB pages |
|---|---|---|
| one row at a time | 318, 379 | 463, 645 |
| one at a time, fetching two ahead | 229, 315 | 433, 591 |
| four side by side, fetching the next four | 152, 212 | 216, 306 |
| eight side by side, no prefetch | 161, 214 | 246, 306 |
| four side by side, with CRC and exact dot | 182, 202 | 256, 469 |
| one at a time with CRC and dot, fetching from four rows in turn | 291, 381 | 553, 742 |

Rows must go **side by side**; we had expected a prefetch far enough ahead to do as well. Fetching to the second-level cache, or
past the caches, changed nothing that stood out from the noise. And a row costs about 150 ns at best, which is 20 GB/s.

## One pass

A row was copied, and the copy was walked three times: for its CRC, its range and its dot. The CRC's library already used the widest
instructions, so another would not have helped. Now each line is loaded once, and all three are fed from that register. What is
checked is still exactly what is scored. The products are exact, so fusing them with the additions changes no bit. The kernel only
folds the CRC down to 64 bytes, and the library does the rest. A processor without VPCLMULQDQ copies as before.

| `read_rate`, huge pages, ns a row | best | median |
|---|---|---|
| bare: only touch each line | 154 | 173 |
| AVX-512 | 175 | 194 |
| AVX2 | 275 | 300 |
| portable code, on a copy | 904 | 990 |

That last run copied four rows side by side, and was no faster than prefetching one (809 to 877 at best in an earlier run), which stayed.

- **The first AVX2 form took 3 µs a row** (4d3cc0f), three times what it replaced. `array::map` is not inlined where its closure has
  other target features. Every test passed, and the AVX-512 form, written the same way, was fine. Timing each instruction set found it.
- **Huge pages for the file.** Linux maps cached files by 2 MB if they were written in whole, aligned 2 MB. Segments were written
  in pieces of just over 1 MB. In the C program that was 210 to 236 ns against 153 to 178, at best. It holds only for pages that
  stay cached from the write. Asking for huge pages on the map was not tried: a cold read would then fetch 2 MB for 3 KB.
- **Looking pages up.** A prefetch that misses the TLB holds the processor up, so they now come 64 rows at a time. With 4 KB pages:
  298 ns at best with none, 290 in fours, 252 in sixteens, 236 by 64 and 233 by 256. The medians (347 to 398) show no order.
- Where every document has a vector, a row's place is computed, which saves a cache miss.

## A shorter list

With reads out of the way, listing was the largest part. The cutoff that lower bounds prove is the k-th best *so far*, less a
radius, so 165,000 documents were listed for 10,000 hits. They were pruned, selected and sorted again at each of seven milestones.

- **Milestones** serve only an advisor that listens, and for a deep search it mostly doesn't. Then there are none.
- Lists keep the order of the sweep, so a round needs no sort. They are pruned when they have doubled, without branches.
- **A guess at the final cutoff** (`scan/src/speculation.rs`). [Predicted cutoffs](predicted-cutoffs.md) had lost across shards, since a
  scan's start is no fair sample and a miss repeats the whole search. Two things differ here. The guess is what the *poorest* slice
  so far suggests, not the average, so a corpus whose winners lie together gets a low guess and not a wrong one. And a miss costs
  one more sweep of the slices that it affected, within the same scan. The floor never hears of it.

| a search of a million, mean of 96 | listed without the guess | with it | slices swept again | vectors read |
|---|---|---|---|---|
| k = 100 | 4,805 | no guess is made | | 291 |
| k = 1,000 | 28,564 | 14,189 | 0.01 | 1,513 |
| k = 10,000 | 164,764 | 53,162 | 0 | 14,704 |
| weighted sum, k = 10,000, mean of 48 | 156,010 | 52,124 | 0 | 13,975 |

Of those 53,000, the first slice gave 16,384, having no guess yet. So it now keeps only three times its fair share, and is in doubt like
the others. These counts are from before that, and before the sweep gave closer bounds. How often guesses miss on real, clustered
data was not measured. A test makes them miss, with slices that each lean their own way.

Each of these was planted alone, and failed that test: nothing is swept again; a listed document is swept again; a guess is taken for a cutoff.

## Before and after

CPU ms a search on one core, three runs each in turn. "After" has the faster sweep and the cheaper hits of the same days too, so the gain is not
all from this entry. The machine was so busy that the old program took well over twice its quiet 24 ms: only the ratios mean anything.

| | k | before (88d0225) | after |
|---|---|---|---|
| a million through HTTP, 96 at once, files in small pages (4940e0f) | 10 | 5.5, 7.9, 6.7 | 4.7, 6.3, 3.9 |
| | 1,000 | 22.2, 12.6, 12.4 | 9.0, 8.7, 8.6 |
| | 10,000 | 60, 58, 68 | 21, 23, 34 |
| 250,000 in the engine alone, 48 at once, huge pages (75d9925) | 10 | 2.4, 1.2, 1.1 | 1.2, 1.0, 1.2 |
| | 250 | 7.3, 1.5, 1.5 | 1.5, 1.2, 1.5 |
| | 2,500 | 14.4, 5.7, 7.6 | 3.3, 2.7, 4.4 |

**Quiet**, with AVX2 and no AVX-512: `scan_cost` on a million, one core, 48 at a time, the range of three runs in turn.

| | before (88d0225) | after (73fa749) |
|---|---|---|
| k = 10, ms | 10.7 to 10.9 | 7.4 to 7.6 |
| k = 10,000, ms | 37.4 to 38.3 | 18.5 to 18.7 |
| a row, ns in the median: bare, AVX2, portable | | 168 to 178, 309 to 320, 663 to 683 |

So depth costs 11 ms there, where it cost 27. At that rate the reads are 4.7 of them; the rest was not profiled on that machine. FAISS had
taken 21.9 ms with AVX2, which allows 8.8. The sweep and 10,000 bare reads already take 9.2. There is no quiet figure with AVX-512.

A profile of a node at k = 10,000 (4940e0f) had 14% in the sweep's multiplying, 14% in its bounds and the close bounds of the rows that pass, 15% in
reading and scoring, 14% in the operating system clearing new pages, and about 10% in lists and ids. The async threads had 23%, with their share of that clearing.

## Why the target stays out of reach

It allows 4.5 ms with AVX-512, of which the sweep takes over 2. Every hit needs its row, and 10,000 bare reads take 1.5 to 1.7 ms. But 14,700
rows are read, or 2.3 to 2.5 ms bare, since a code of 8 bits can't rule out the 4,700 just below the cutoff. That is the whole allowance,
before a single row is listed, or an id looked up, sent, hashed for the receipt and written as JSON. Three ways out were not built:

- **A finer code in memory** would spare most of the 4,700, but 4 more bits are 384 bytes a document, which the memory target doesn't have.
- **Reading half a row** could rule one out, but the checksum covers the whole, and unchecked bytes must not drop a hit.
- **Sharing reads.** 96 searches at random touch 53% as many distinct rows as they read. That saves about a millisecond, on a node
  that serves only deep searches and ends them together. In the default mix they seldom meet.

## From disk

Nothing was gained. With the page cache emptied, the top 2,500 of 250,000 took 100 and 208 ms before, and 73 and 216 after (medians
of seven, in turn, on a disk that others used). A slow read now asks ahead for 64 rows and only a second one for the rest, since on a
full core a slow read may only be a thread losing its turn. Each row still takes its own system call. Batches of direct IO might do better.
