# Each shard gets only its own families

On four nodes or more, a search with `related` first asks each shard for a short hash of every document's value in the matter. Each shard then gets only the values
with those hashes. A page with families now costs what its matter holds, where it cost its hits times the nodes.

## The problem

Every figure for a review page was from one shard. Reading the protocol for 200 nodes showed the rest: the coordinator sent all values to every node, for the scan and
again for the facets, and each node decoded them, digested them and built a table of them. A matter of 400,000 with 40,000 families among its hits sends 640 KB to each node twice.
That is 256 MB for one page, of which a node needs a hundredth.

## Options

Only the last was built. The figures are counted for that page.

| option | bytes | against it |
|---|---|---|
| One round for the scan and the facets | 128 MB | It is still hits times nodes. |
| Front coding | 60 MB or more | Likewise, and it gains nothing if families are named by hashes. |
| A Bloom filter to all, and its candidates back | 12 MB | Likewise, and the shards still hash every document of the matter. |
| Hashes in the first round, if a shard's own hits suggest it | 3 MB | It saves a round. But among 400 shards one has no hits and declines, and then all get everything. |
| **Hashes in a round of their own** | 3 MB | One more round, which only a search with 8,192 values times nodes takes. |

The hashes are of the documents that the scope, or the filter's conditions on `cluster_by`, leave. If those are more than four for each value that a node would get, the shards decline
and everything is sent as before. That is so for a rare word in a whole collection, and then costs one small round for nothing.

**The proof** must notice a lost hash, which would lose a family. So the sum of all hashes joins the fingerprint of the values. It also joins the digest by which a segment remembers
what passed. Without that, a search that the proof had refused would have left its wrong set behind for the next one.

**Not dealt:** a filter with several `related`, a search of several collections, and a report's families.

## A huge matter

In a matter of 264,000 a page took 52 ms, and a third of that went into finding the families' members.

- The scan and the facets ran side by side, so both missed what the segments remember, and both did that work. The facets now wait for the ranking if the filter has a `match` or a `related`,
  and go beside the fetch. Without a fetch that is one more round.
- Each key was sought from the last one, by a chain of cache misses. Now 32 searches take each step together.

Both changes together were timed on a quiet AMD EPYC, with 16 nodes as processes and 1.5 million documents of `bench --day` in 200 matters. Three alternating runs gave these CPU ms of all nodes for a page.
The ranges are wide, and the whole mix did not change beyond them.

| | before | after |
|---|---|---|
| By a scope | 49, 36 and 43 | 30, 32 and 28 |
| By a filter | 49, 29 and 49 | 36, 35 and 27 |

**Dealing has not been timed.** That run was meant to, but both programs received the same bytes. The nodes had been counted on the grid, which is empty up to 32 of them.
The tests had missed that, since they have a grid from four nodes on.

## An aged shard

The shard of `benchmarks/matters.py` lost 2% of its documents, and got about 650,000 patches of three attributes. One of those was a list out of 300,000 addresses. Each search followed a new tag.
Twelve kinds of search in a matter of 1,000 cost the same by a scope as by a filter, and a page at an old snapshot a tenth more than at the newest. No median showed the other matters.

The means did: the facet of addresses took 5.8 ms against a median of 2.5, on a very busy machine. We take that for the fold after each checkpoint, whose places by ordinal are derived again. It was not profiled.

## What is left of a page

A page in a matter of 1,000 has 93 hits on average, and shows up to 50. These are medians of requests that add one part each, on a very busy Zen 5, before the changes above.

| part | ms | the limit, and how it was counted |
|---|---|---|
| A request that finds nothing | 0.45 | 0.1: the HTTP exchange, a signature and two changes of thread |
| The Boolean search | 0.6 | 0.1: about 1,000 dependent cache misses for a prefix's terms, five lists and positions in two files |
| Families | 0.35 | 0.05: two misses for each hit, and a search for each family |
| The sort and three facets | 0.4 | 0.08: two misses for each hit and column |
| Excerpts | 1.4 | 0.3: for each of 45 texts of 1.5 KB, 4 µs of zstd, 1 ns a byte for tokens, and five misses |
| All | 3.25 | 0.6 |

The profile is flat. Cutting tokens has 4%, zstd with its tables 6%, changes of thread 5%, and copying 4%. Nothing else has 2%. What stands in the way is four rounds, each with its own encoding,
task and cold caches, and a compressed frame with its own tables for each text. A shared dictionary would halve the excerpts, but needs a new format, and would have to be fitted again after a purge.
