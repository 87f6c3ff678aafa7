# A page evaluates its filter once

Each segment remembers what recent filters passed, and a later page only names the values of its `related`. The shards cut the excerpts.
With some local tuning, a day of review then took 1.9 ms of CPU a search, against 14.9 at 0.8.0.

## The problem

A review page has four rounds: the families, the scan, the facets and the fetch. The scan also works out the shard's share of the families for the proof. So the
Boolean search ran twice and the filter around it twice, and each later page did it all again. Paging to the end was quadratic.

## Options

| option | verdict |
|---|---|
| One round for the scan and the facets | Not built. It saves one evaluation of four, and nothing on later pages. |
| A cursor that the shards keep for a client | Not built. It needs an end, an owner and a replica to return to. |
| The coordinator keeps the values of `related` | Not built. They are documents' content, which a purge would have to reach, and each page would still send them all. |
| **A segment remembers sets by the digest of a filter** | Chosen. It needs no protocol, and rounds, pages, facets and `collapse` all gain. |
| **A later page names its values** | Chosen. The coordinator keeps 48 bytes for each `related`. A shard that has forgotten refuses, and the page starts over. |

The key has all that decides the set: the filter's BLAKE3 digest, the snapshot, the scope's run of ordinals, and the number of visible documents, which only a purge
can change. A key's filter is part of the filter. The proof's 64-bit fingerprint was first meant to stand for the values. But a writer could make two of those collide, so they have a digest too.
Summaries are kept only once the ranking is proven. Otherwise one damaged tally would fail every later page.

**What is still linear.** Each replica and each coordinator pays for one whole page before it has anything to remember. A sample hashes all its matches for each page, a ranking by text
scores them, and `collapse` collects its `related` again.

## Measured

**The day,** on a quiet AMD EPYC: one core, one shard of 2 million documents of 100 words that 0.8.0 wrote, 600,000 tags, two clients and 20 tags a second. Release builds ran in turn.
0.8.0 served 66.9, 67.1 and 61.2 searches a second, and this 507 and 497. The third figure was lost. The process took 574 MiB against 611, with the smaller logs of patches.

**Real text,** by `benchmarks/matters.py`, in CPU ms on one core of a busy Emerald Rapids. The new program had no link-time optimisation. The old program ran twice and the new one three times, and some rows three times more. All runs gave the same hits, counts and facets.

| in a matter of 1,000 among 2 million | 0.8.0 | now |
|---|---|---|
| A word, counted | 0.57 to 0.63 | 0.48 to 0.61 |
| A Boolean search, counted | 1.4 to 1.8 | 1.5 to 1.9 |
| A page, by scope or by filter | 36 to 45 | 3.9 to 5.2 |
| `collapse` | 2.3 to 2.6 | 1.7 to 2.4 |
| `like` | 197 to 208 | 0.7 to 0.8 |
| A fuzzy word | 64 to 82 | 1.4 to 1.6 |
| A leading wildcard | 918 to 1,131 | 8.0 to 9.2 |
| `===-==-====` | 1,410 to 1,738 | 32 to 43 |
| 500 terms, 16 with leading wildcards | 12,662 to 14,131 | 122 to 155 |
| 100 terms with families, by a filter | 711 to 775 | 7 to 16 |
| 50 excerpts of 100 KB | 2,063 to 2,364 | 49 to 63 |
| A later page of 1,000, in a matter of 24,000 | 27 to 29 | 5.0 to 5.2 |
| The same in one of 264,000 | 68 to 79 | 3.3 to 4.4 |
| A sort and three facets of all documents | 85 to 104 | 77 to 137 |
| Memory afterwards, MiB | 633 to 649 | 696 to 699 |

A page on real text misses its goal of 3 ms. Its profile is flat: tokens and zstd have 4% each. The match is over a third of it.
A digit pattern mostly reads and tests the rare terms of its zones, which have no signatures, once for each of its three words.

## A page by its steps

The example `review_cost` of `index` gives µs for matters of about 1,000 among 2 million documents of 100 words, on one core of a busy Emerald Rapids. Both columns already remember
matches. The first had the system's allocator and the second the node's, so a part of each gain is that. Runs differed by up to 70%.

| step | first | then | what changed |
|---|---|---|---|
| The Boolean search | 469 | 430 | |
| Its families, and their share | 61 | 41 | Places are counted by ordinal, and keys prefetched |
| Their members | 162 | 172 | See the wrong guess below |
| Three facets, and the sort | 126 | 109 | |
| Fetching 50 texts | 895 | 556 | Ids are looked up side by side, and unwanted attributes are neither built nor patched |
| 50 excerpts | 582 | 336 | ASCII is cut 64 bytes at a time, and only tokens that begin like a word are copied |
| A digit pattern | 12,300 | 7,400 | Spread terms are stored by bit, and sifted 64 at a time |

What is left of the fetch is mostly cache misses and zstd's tables, which each record has for itself.

## Wrong guesses

- The match was thought to be most of a page. Once it ran only once, reading and marking 50 short texts cost three times as much.
- Looking a family's key up in the column was priced at 150 ns. It took up to 2.8 µs, since a matter's keys lie thousands of places apart and each probe misses the cache. So the first choice between
  that and hashing each document's key never chose hashing. The price now grows with the gap. That was not timed by itself.
- Facets first copied a matter's values into a small column, which broke even at one document in 32 and lost over all matters. Counting places needs no copy, and was first chosen below one in 12.
  Facets of a common word over all matters then took 60 to 66 ms against 56 to 58 at 0.8.0, so the limit is one in 32 again. That was not timed.
- A report with families and a plain filter on one matter listed every family of the shard, because a relative needn't pass the filter. It now collects the matter's relatives first.
