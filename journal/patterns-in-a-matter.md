# Patterns in one matter

## The problem

A pattern without a long prefix tested every term of every segment, at about 100 ns each. OCR debris makes the vocabulary grow with
the documents, so a leading wildcard in a matter of 1,000 took a second of CPU in a shard of 2 million.

## Options

Only the last was built. The figures of the others are estimates.

| | why not |
|---|---|
| One walk for all of a request's patterns | It helps a report, but a single pattern still pays for the shard. |
| Searching the dictionary's bytes, alone | It is still linear, and a digit pattern or a fuzzy word has no literal. It was kept for large sets. |
| A stored trigram index | About 7 bytes a term, beside the dictionary's 13. Old segments lack it, and it knows nothing of matters. |
| A cache of expansions, or of each matter's terms | With thousands of matters it is nearly always cold, and filling it for one matter opens every list. |
| **Zones**, made in memory by the first search that needs them | |

## The design

- `postings/src/zones.rs` cuts a segment's ordinals into at most 2,048 zones. A term in up to four zones is listed under each, in two bytes.
  Any other term takes 16 bytes: its place, its signature, and a bit for each 64th of the segment in which it occurs.
  Zones know only ordinals, so they serve a scope, a filter on `cluster_by` and any other filter that leaves few documents.
- A signature (`model/src/expression/sieve.rs`) has a bit for each pair of neighbouring characters, with all digits alike.
  A wildcard needs all its pairs. A fuzzy word may lack two for each edit.
- `matching/fitting.rs` chooses. Up to 512 terms are simply read. Documents in up to a third of the zones use those. From a sixteenth on,
  and while there are no zones, the dictionary's bytes are searched for the pattern's longest literal.
- One search makes the zones, in steps and with reserved memory. Others don't wait for it. They are in no file and end with their
  segment, so formats, loading and purges are untouched.

## Numbers

A node's CPU in ms, on a very busy machine, optimised but without link-time optimisation. Each is the median over four matters of 1,000.
The old program ran once, and the new one twice; the worse run is shown. *Real* is 200,000 documents from `benchmarks/real_text.py`, which
repeat 2.8 times, with 3% of the characters garbled in 15% of them. *Invented* is 2 million documents of ten words and five of debris.
The old program wrote the segments. The answers on real text were identical. These runs had `Matcher::within` in selections and reports.

| | real, before | after | invented, before | after |
|---|---|---|---|---|
| `*ment` | 126 | 5.5 | 1,081 | 4.5 |
| `*rig*` | 136 | 5.5 | 847 | 4.3 |
| `===-==-====` | 230 | 15 | 1,737 | 13 |
| `b%ribe` | 6.2 | 1.1 | 43 | 0.9 |
| `pr*` | 4.4 | 1.9 | 4.3 | 0.9 |
| `*ment`, by a filter on `cluster_by` | 109 | 4.2 | 1,058 | 6.5 |
| `*ment` in all matters, which is the search of bytes by itself | 133 | 16 | 1,035 | 27 |
| 500 terms, 16 with a leading wildcard (one timing) | 2,047 | 61 | past the deadline | 75 |
| The other 484 alone | 8.9 | 9.5 and 12.7 | | 20 |
| The first leading wildcard, which makes the zones | 131 | 220 | 1,047 | 1,273 |

Zones of invented text take 2.2 MB for 200,000 documents, or two bytes a term. On a node of about 350 MiB with both collections, the process
grew by 4 and 8 MiB for the real text, and by 29 and 49 MiB for the invented. That is more than the zones' 20 MB or so, probably from
buffers that grew and were freed. So the worst case is not safely under a tenth yet.

## Wrong guesses

- A candidate was to cost 50 ns. In `examples/pattern_cost.rs` it cost about 400, since it is found by skipping eight records from a sample.
  Skipping short records without a loop took `*ment` from 2.2 to 1.7 ms.
- Rare terms were to be the whole cost. In real text the terms that fit are the spread ones, and opening their lists dominates. The map of
  64ths was added for that, and was not timed by itself. Terms in more than 128 documents still have their lists opened for every matter.
- Zones were to help any prefix with over 512 terms. But a zone's list is decoded from its beginning, so they are now used only if that is
  short beside the prefix's terms. This came after the runs above.

`like` first compares a keyword's ends with the pattern's, which needs no folding. It was not timed.
