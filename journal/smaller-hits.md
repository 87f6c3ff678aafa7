# Excerpts, chosen attributes and packed vectors

A search can ask for an excerpt in place of the text, for some attributes only, and for vectors in base64. The coordinator makes all three from the documents that it fetches, so no
message between nodes changed. The console's table asks for excerpts, and its viewer fetches one document at a time.

## The problem

A console page of 50 contracts was 14.8 MB and took 2 s. The top 10,000 with vectors were 163 MB of decimal numbers, which Python read for 5 s.

## Options

| question | choice | the other |
|---|---|---|
| Where excerpts are made | At the coordinator | At the shards, texts wouldn't cross the cluster's network. That needs a new message, and wasn't built. |
| Which lines | Those with the most bytes of distinct words, within 16 KiB of the first hit | The first hit is often "the". The best of a whole text needs all of it analyzed. |
| How highlights are given | As alternating parts | Offsets count bytes, which JavaScript's `slice` doesn't. |
| Vectors | base64 in the same JSON | Arrow would save the decoding, but is a second form of every answer for `verify` and each client. |

The highlighter also keeps a piece's tokens in one buffer now. That and its early stop were not timed apart.

## Figures

`benchmarks/clients.py`, with the node and the client on the same four cores of a very busy AMD EPYC (Zen 5; load average 80 to 110). The new program had no LTO.

| | 0.6.0 | now |
|---|---|---|
| The console, until 50 hits of 200,000 characters are painted | 0.87 to 1.25 s | 0.10 to 0.16 s |
| The top 10,000 with vectors, into NumPy | 3.9 to 4.6 s | 0.47 to 0.85 s; the median of 16 runs is 0.64 |

Of the last, 0.4 s is Python's CPU, for base64 and for several copies of 41 MB. Afterwards the node stopped passing base64 through serde. In development builds, run in turn seven times, that
took its CPU from 0.35 s to 0.29, and the median wait from 0.64 s to 0.58.

In [a release build on cores of its own](python-from-many-tasks.md#figures), the top 10,000 of 100,000 random vectors took 0.51, 0.54 and 0.47 s, within the target of 0.6.
The console took 91, 91 and 117 ms for 50 hits, and 74 to 114 ms in six runs with 21 or 34 hits.

Medians of three, in ms, for 500 and for 40,000 documents of four passages:

| | HTTP | Python | command line | console, a page of 50 |
|---|---|---|---|---|
| Top 10 with `passage` | 4, 15 | 4, 14 | 15, 23 | 90, 68 |
| `similar` | 2, 10 | 2, 8 | 12, 21 | 63, 58 |
| `_written` | 3, 3 | 2, 6 | 15, 14 | 76, 52 |
| `collapse` | 3, 4 | 3, 3 | 19, 19 | 43, 67 |
| A batch of 500 | 79, 199 | 134, 272 | 137, 225 | |

The worst gap was `export --with-vectors`, at 7.3 s for 490 MB. Without Parquet's statistics on the components it takes 5.5 s. It still fetches and writes in turn.
