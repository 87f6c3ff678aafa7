# Figures from before the manual was shortened

The manual's page on speed now keeps only the main figures. This is that page as it stood before, with all its tables.
Unless a table says otherwise, each figure is the median of three runs on a quiet AMD Zen 3 with AVX2, and vectors have 768 dimensions.

## The whole mix

[`tideline bench`](../docs/guides/bench.md) sends a mix of keyword, vector and hybrid searches, with some for the top 10,000, beside a
trickle of writes. It finds the highest rate at which 99% are answered within a second, and checks a sample of the answers.

| setup | searches a second per core |
|---|---|
| 200,000 documents on three nodes, which share 32 cores with the load generator | 316 |
| One full shard of 5 million documents, with the mix as one shard of 400 sees it | see [Scale](../docs/explanation/scale.md) |

The first is from `tideline bench --class-ms 0 --seconds 7`. The machine's host had other tenants, and the runs ranged from 238 to 330. Those are the highest rates, so don't plan to run at them.
Just above them, many searches can be late. [Load](../docs/explanation/load.md) says how a cluster handles an overload.

## One small node

The table gives the requests a second that a node of two cores answers through HTTP, when each client waits for its answer before it sends again.
`benchmarks/closed_loops.py --cores 2` ran with 200,000 documents for the searches and 30,000 for the writes. The rows ran side by side on separate cores, and shared a disk with other benchmarks.

| clients | 1 | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|
| Top 10 by vector | 298 | 701 | 1,213 | 1,878 | 1,964 |
| The same in one matter | 908 | 2,282 | 3,167 | 3,527 | 4,514 |
| Top 10 by keywords | 1,360 | 4,312 | 5,321 | 5,105 | 5,534 |
| The whole mix, without its writes | 427 | 719 | 1,285 | 1,476 | 1,883 |
| Writes of one document | 288 | 629 | 1,382 | 2,016 | 2,578 |

Even a search that matches nothing takes 0.36 ms of CPU alone, and 0.22 ms among many (`benchmarks/cheap_searches.py`). About a third of the
latter is the socket and the receipt's signature.

## Vectors

FAISS's flat index also compares the query with every vector, so it is the exact engine to measure against. The table gives
CPU milliseconds for one search of 200,000 real embeddings, on one core of an AMD EPYC (Zen 5, with VNNI) whose other cores were overloaded. Each is the median and range of three runs.
Both engines ran inside the measuring process: the example `scan_cost` with 96 searches in flight, and `benchmarks/faiss_flat.py` with its best size of batch and AVX-512.

| search | Tideline | FAISS 1.16.1 |
|---|---|---|
| Top 10 | 0.45 (0.44 to 0.54) | 2.5 (2.5 to 2.7) |
| The same, alone | 2.8 (2.8 to 4.0) | 29 |
| The same, with a filter that passes a scattered 1% | 0.53 (0.49 to 0.56) | |
| Top 1,000 | 2.7 (2.4 to 2.9) | 3.2 (2.9 to 3.2) |
| Top 10,000 | 8.1 (7.8 to 8.7) | 6.1 (5.8 to 6.5) |

The lead shrinks as k grows, and FAISS is the faster for the top 10,000. [Vector search](../docs/explanation/vectors.md) explains why.

In a large cluster a node keeps few hits, and a search costs far less for each document. The example `one_of_many` gave one core 1.25 million documents in four shards, as one of 200 nodes with all files cached.
On the quiet Zen 3, a search of the mix took 1.1 ms (1.0 to 1.2), an unfiltered top 10 by vector 2.1, and one in a matter 0.6. [The journal](a-quarter-node.md) sets those beside the processor's limits.

Three things make a search dearer. They were measured on the Zen 5.

| | times the CPU |
|---|---|
| An unfiltered weighted sum in place of a vector search, on a million documents | 1.4 to 2.0 |
| The top 1,000 of documents with four passages, beside as many vectors in plain documents | about 2 |
| A node that has no spare memory for the second half of the codes: the top 10, 1,000 and 10,000 of 200,000 | 1.1, 1.6 and 1.8 |

## Keywords

The table gives milliseconds for one BM25 search of a million synthetic documents of 200 words, on one core. Both engines ran inside
the measuring process, in `benchmarks/run.py text`. The benchmarks of [review](#review) ran on other cores meanwhile.

| words in the query | top 10: Tideline | top 10: tantivy | top 10,000: Tideline | top 10,000: tantivy |
|---|---|---|---|---|
| 2 | 0.11 | 0.14 | 0.75 | 1.9 |
| 5 | 0.31 | 0.58 | 1.8 | 4.6 |
| 12 | 0.69 | 2.3 | 2.8 | 10.8 |
| 2, with stop words | 0.27 | 0.43 | 2.3 | 6.7 |
| 5, with stop words | 0.47 | 1.0 | 5.8 | 14.7 |
| 12, with stop words | 1.3 | 4.3 | 9.0 | 29.3 |

## Boolean searches

The tables give milliseconds for one search of 430,000 real texts (`benchmarks/real_text.py`), on one core of a quiet AMD EPYC with AVX2, as the median of six runs.
No engine is asked a search twice. In the first, Tideline and tantivy 0.27 both run inside `tideline-probe keywords --copies 6`. Tideline is 2.7 times as fast in the geometric mean,
and slower for the top 10 of an AND of two.

| search | count: Tideline | tantivy | top 10: Tideline | tantivy | top 1,000: Tideline | tantivy |
|---|---|---|---|---|---|---|
| OR of two words | 0.10 | 0.51 | 0.25 | 0.54 | 0.94 | 2.1 |
| OR of three | 0.08 | 0.60 | 0.32 | 0.82 | 1.4 | 3.2 |
| OR of eight | 0.14 | 1.6 | 0.49 | 1.9 | 2.5 | 6.4 |
| AND of two words | 0.10 | 0.44 | 0.19 | 0.16 | 0.56 | 0.64 |
| AND of three | 0.10 | 0.41 | 0.19 | 0.27 | 0.42 | 0.54 |
| A phrase of two words | 1.9 | 3.1 | 0.59 | 2.8 | 1.5 | 2.4 |
| A phrase of four | 0.47 | 0.58 | 0.39 | 0.51 | 0.44 | 0.50 |
| A phrase of two common words | 15 | 40 | 2.1 | 35 | 9.6 | 36 |

In the second, a Python client asks both through HTTP, one search at a time (`benchmarks/boolean.py --copies 6`). tantivy's server only searches. A node also reads its log, changes threads
and signs a receipt, which takes 0.3 ms and puts it behind where the search itself is short.

| search | Tideline | tantivy |
|---|---|---|
| A search that matches nothing | 0.58 | 0.27 |
| OR of three, counted | 0.63 | 0.98 |
| AND of three, counted | 0.70 | 0.79 |
| AND of three, top 10 | 0.78 | 0.56 |
| A phrase of two, counted | 2.48 | 3.63 |
| A phrase of two, top 10 | 1.15 | 2.75 |
| A phrase of four, counted | 1.17 | 0.98 |
| A phrase of four, top 10 | 1.13 | 0.90 |

A search is quickest without `count`, because it then reads word positions only in documents that could be among its hits. One
costly search can use all idle cores. On 16 cores, counting a `W/5` of two wildcards that match a third of five million documents
takes 0.4 s.

## Review

On a shard of 2 million documents with 100 words, one core of a quiet AMD EPYC serves 500 searches a second of [a day of review](../docs/guides/bench.md#a-day-of-review).
The first table has three runs of `benchmarks/matters.py` on one core of a very busy Zen 5. Its shard has 2 million documents of real text with the debris of OCR.

| in a matter of 1,000 documents | CPU ms |
|---|---|
| A Boolean search with a count | 2.0 to 3.6 |
| The same as a page with families, a sort, three facets and 50 excerpts | 5.5 to 9.1 |
| `like`, or a fuzzy word | 1.1 to 2.5 |
| A leading wildcard | 7.4 to 8.3 |
| `===-==-====` | 31 to 32 |
| A report of 500 terms, 16 of them with leading wildcards | 110 to 140 |
| 50 excerpts of 100 KB for those terms | 42 to 53 |
| A later page of 1,000 with families, in a matter of 264,000 | 3 to 9 |

History costs little. In one run on a quiet AMD EPYC, a node of 50,000 documents started in 0.4 s of CPU after 10 million patches. A rerun took 1 ms after another matter's purge of 100,000 documents, and no less before it.

| what keeps a matter from paying for the others | what it costs that shard |
|---|---|
| Disk | 1%, for the saved logs of 650,000 patches of three attributes |
| Memory | 5 to 9%, once all those searches have run: values by ordinal, an index of patterns, and recent filters' matches |
| Loading | Nothing is built then. The first search that needs one of these builds it. |

The next table gives the CPU time of one search of a million invented emails, in milliseconds. It is from `benchmarks/review.py`, on a node of one core.

| search | share of the documents that match | CPU |
|---|---|---|
| The first 100 by date, with the count | half | 1.7 |
| Facets by custodian and month | half | 5.2 |
| The top 20 of 146,000 recipients | half | 24 |
| A random sample of 100 | half | 62 |
| A word's hits with their families | 0.1%, before the families are added | 6.9 |
| | 10% | 40 |
| A range of dates or a tag, with families | half | 96 |

On the same corpus, tagging 100,000 documents by a filter takes 0.4 s, and at worst 0.6, on three nodes that share ten cores (`benchmarks/patches.py bulk`). A report of 500 terms with families takes
0.6 s on eight cores.

## Loading, memory and disk

These are from one load by `benchmarks/full_shard.py`, on 16 cores.

| for a shard of 5 million documents with 200 words each | |
|---|---|
| CPU to load a document into one replica | 177 µs |
| Memory for a document, beside the page cache | 598 bytes |
| Disk for a document, of which the full-precision vector is 3 KB | about 5 KB |

Searches are fastest when the page cache also has room for the full-precision vectors. [Scale](../docs/explanation/scale.md) says what it costs when it doesn't.

## Clients and tokens

In `benchmarks/clients.py` and `benchmarks/tokens.py`, a node and its client shared four cores of an AMD EPYC (Zen 3 or 4) whose other cores were busy.
The vectors were random, and the node's folder was in memory.

| | median |
|---|---|
| Loading 100,000 rows from `.npy`, Parquet, NumPy or Arrow | 5.2 to 6.2 s |
| The top 10,000 of those with their vectors, into NumPy | 0.51 s |
| The console, until it shows 50 hits of 200,000 characters | 0.09 s |
| Python's `AsyncClient`, from 64 tasks | 2,700 searches a second |
| What a known token adds to a small search's CPU, beside an API key | 0.6%, and at most 4.1% in seven runs |
| The same for a token's first request on a node | 12% |

## Backups and restores

`benchmarks/backups.py` ran on 300,000 documents with three replicas, in a build without LTO. Each node had two cores, and all shared one disk with the archive.

| documents a second | load | backup | restore |
|---|---|---|---|
| 3 nodes | 19,000 | 150,000 | 20,000 |
| 12 nodes | 41,000 | 310,000 | 51,000 |

A backup with nothing new took 0.03 s.

## Splitting shards

In `benchmarks/split.py`, a million documents with three replicas went from 4 shards to 16, beside 200 writes a second. Four nodes had four cores each, and shared a disk.
Each row is one run. The searches' figures cover the split, and the writes' cover all 80 or 90 s of the traffic.

| searches a second | loading the idle cluster | split | searches' p99 | searches refused | writes that failed |
|---|---|---|---|---|---|
| 1,723, half of the highest rate | 44 s | 57 s | 0.82 s | none | 6.4% |
| | 36 s | 45 s | 2.0 s | none, but 13 had no answer in 3 s | 3.1% |
| | 31 s | 43 s | 0.82 s | 0.6% | none |
| 3,101, nine tenths of it | 33 s | 83 s | | 20% | 0.8% |

So at half of the highest rate, a split takes about a third longer than loading did. Even there a write can wait for 4 s. The failed writes in the table are of release 0.7.0, which shed small writes during a split.
Split when the cluster is quiet, or add nodes first. All sampled answers were right, and all acknowledged writes were read back. [The journal](a-split-in-spare-time.md#the-figures-of-release-070) has the details.
