# Sorts, samples and facets

A sorted search spells each document's value and id as one rank key, so quotas, floors and the proof serve it with no change. Facets
are rounds of their own, in which shards send their commonest values and a bound on the rest, and a second round makes the top exact.
Both read the inverted columns that filters already use, so they need no new file format and no more memory.

## Sorting without touching the rank key

Every result is ordered by `RankKey`, a score and an id in 32 bytes, and a deep search makes and sorts tens of thousands of them.

| option | cost |
|---|---|
| A third field in `RankKey` | 40 bytes and one more branch in each comparison, for every search, though most never sort. |
| A protocol that is generic in its key | `Ranker`, `prove`, the frames and the model check would all exist twice. |
| **A key whose "id" spells the value in hex, then the id** | Only sorted searches pay: a key is twice its value's length. |

Only the last was built. The spelling exists between nodes alone. The reference orders values directly, and receipts hash the value and the id apart, so
the spelling can change, and a mistake in it would show as a wrong answer in tests.

Since every score is 0, no cutoff is streamed. Quotas still work, because ids are hashed to shards whatever their dates are. On a shard,
a column is in the sort's order already, so the scan walks it from one end until it has enough. The hard case is a boolean, where half a million documents
tie: there the scan walks the segment's ids in order instead of comparing them.

A sample has to hash the id of every match, since the seed is new each time. We found no way round that.

## An exact top of a facet

Taking each shard's top values and adding them up can miss a value that is first nowhere. Sending everything is exact, but costs by the
number of distinct values on every shard. `protocol::FacetCount` does the first, proves whether it can be completed in one more round, and
otherwise does the second in pages. These are the bytes that the coordinator received, with four shards and half of a million e-mails matching:

| facet | distinct values | how it ended | bytes |
|---|---|---|---|
| top 20 custodians, and months | 300, and 60 | nothing was withheld | 13,046 |
| top 20 recipients | 145,957 | proven, in two rounds | 81,861 |
| top 10,000 recipients | 145,957 | many values were near the threshold | 3,172,234 |
| top 20 families | 333,232 | no count stands out, so all were counted in pages | 6,723,553 |

Sending all recipients would have been 291,555 entries, or about 5.5 MB. The last row is the limit of the method: on billions of documents, a
facet of a nearly unique attribute will run past its deadline. It stays exact, and its memory stays bounded by the page.

Facets run beside the ranking and not inside its scan. So the filter is evaluated twice, but the scan's code, and its speed, are untouched.

## No forward index

We expected to need each document's value by its ordinal, at 4 to 8 bytes a document and attribute. But a walk along a column's holders
that sets one bit for each member of the set takes about a nanosecond a holder, and any value's or month's count is then a difference of two bit counts
(`index/src/segment/members.rs`). That met the target, so the index was not built. Its price is that a facet costs by the segment's
size and not by the number of matches. For a small matter in a full shard that is some milliseconds, and a forward index would be the cure.

## Figures

`benchmarks/review.py`, on a million e-mails in four shards. The node has one core, and half of the documents match.

| search | target | CPU ms, three runs |
|---|---|---|
| The first 100 by date, with the count | 20 | 1.8, 1.8, 1.9 |
| The first 100 by a boolean | | 5.4, 5.1, 4.7 |
| A sample of 100 | | 60, 60, 59 |
| Facets by custodian and month | 20 | 7.2, 7.5, 5.6 |
| The top 20 recipients | | 32, 31, 31 |
| The top 20 families | | 84, 89, 87 |

These are of `83dd909`, on an otherwise idle AMD EPYC.

## The figures of release 0.7.0

`benchmarks/review.py` ran a release build of `a9a3e30a` three times on an AMD EPYC (Zen 3, no AVX-512), with other benchmarks on other cores. Its checks of the answers passed.

| search | CPU ms |
|---|---|
| The first 100 by date, with the count | 1.7, 1.8, 1.7 |
| The first 100 by a boolean | 5.2, 4.9, 4.7 |
| A sample of 100 | 62.2, 61.5, 60.9 |
| Facets by custodian and month | 5.1, 5.2, 5.5 |
| The top 20 recipients | 25.0, 23.8, 23.9 |
| The top 20 families | 85.4, 88.3, 82.0 |
