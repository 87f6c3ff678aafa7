# Scopes

A scope is a value of `cluster_by`, and so one run of ordinals in each segment. A worker narrows its view of a shard to those runs
once, and every round of the search then sees nothing else. Nothing is stored for it, and it costs what the same filter costs.

## The problem

Text scores are made from the numbers of documents, of tokens and of each word's holders in the whole collection. Where matters
share a collection, loading one matter moves the scores of all others, and a key that is confined by a filter can work out
how often a name occurs beyond it ([access](access.md)). The only cure was a collection for each matter.

## Where the narrowing happens

| option | for | against |
|---|---|---|
| Add the scope to the filter, and give the round of statistics a filter too | No new concept in the index. | Every kind of round must remember it: statistics, scans, facets, `related`, reports, salvage. Forgetting it in one leaks. Statistics under an arbitrary filter mean reading all of a term's postings. |
| Store statistics for each value in each segment | A look-up. | A new format, a count for each term and value, and removals would still have to be subtracted. |
| Narrow the view (chosen) | The scope travels beside the snapshot, and one line in the worker applies it. Facets, `related` and reports needed no code for it. | The sums must be found at search time. |

Only the third was built.

## Finding the sums

Postings are in the order of ordinals, and their blocks have a fixed size. So a term's holders in a run are the difference of two
ranks, which decodes two blocks however long the run is.

Removed documents must be subtracted. For whole segments, a common term's count was already remembered together with a length of
the segment's log of removals, so that only later removals are looked up. That memory is now keyed by the run too, and a run's tokens
use it as well. A run or a term with fewer than 256 documents is simply counted, which also bounds that memory.

## Measured

`benchmarks/review.py scope`: a million made-up e-mails in 20 matters and 4 shards, on one core of a quiet AMD EPYC. The top 10 for three
words, in ms of CPU including HTTP. Each cell has the range of three runs. The target was 1.5 times the filter.

| words | matter's share | filter | scope | filter, after 5% were rewritten | scope, after that |
|---|---|---|---|---|---|
| common | 23% | 0.9 to 1.0 | 1.0 to 1.1 | 1.5 to 1.9 | 1.4 to 1.6 |
| rare | 23% | 0.6 | 0.5 to 0.6 | 0.7 to 0.8 | 0.7 to 0.8 |
| common | 3% | 0.6 | 0.6 | 0.8 | 0.7 to 0.8 |
| rare | 3% | 0.5 | 0.5 | 0.7 to 0.8 | 0.6 to 0.7 |

The worst ratio was 1.1, and 1.3 in a run on a busy machine. The benchmark goes round 16 searches, so remembered sums are warm. The first
search of a scope in a new segment also adds up the run's lengths, and that was not timed apart.

## Keys with scopes

The contract asks only that such a key name a scope in each search. That alone would let it fetch or overwrite any document by id. So for
those requests its scopes become a filter on `cluster_by`, joined to the key's own. That filter depends on the collection's schema, which is why
`Caller` has two methods, `search_wall` and `wall_in`, and no plain `wall` that a new route could use by mistake.

## What went wrong

The first version narrowed the documents but not the purges. A scoped receipt states its scope's number of documents, and a rerun added to the
remaining ones all purged documents of every scope, so the numbers didn't fit and any purge spoiled it. The test that reruns random searches after
purges found this as soon as its searches had scopes. A purge now keeps each erased version's scope.
