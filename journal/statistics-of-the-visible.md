# Text statistics of only what a key sees

A key with a filter is scored by statistics of the documents that pass that filter, under a new rule of scoring.
Each segment keeps the counts of common terms, and corrects them by the documents that have come or gone. A later page keeps its first page's scores by a voucher.

## The problem

BM25 counts all documents of the scope. So a reviewer's scores and receipts tell her how many privileged documents hold a word (`test_scores_tell_nothing_of_a_hidden_documents_words`).
The other cure is that an admin declares, for each such key, that it may learn the counts. Every reviewer has a filter, so every key would have the declaration, and nothing would change.

## The trial

The index already subtracts deleted documents from the statistics, which is the same work. So two collections got the same 400,000 documents of 100 words, drawn by Zipf's law from 200,000, in four shards on one node.
A random share was marked as privileged, and in the second collection also deleted. A key with the filter `not privileged` asked both in turn for the best 20 by three words, drawn from all but the 50 commonest.
The figures are the node's CPU for one search, over 600 searches, on a busy Emerald Rapids.

| hidden | the words | marked, µs | also deleted, µs | ratio |
|---|---|---|---|---|
| 5% | New | 2,535 and 2,682 | 2,611 and 2,733 | 1.03 and 1.02 |
| 5% | Asked before | 2,472 to 2,532 | 2,558 to 2,631 | 1.01 to 1.06 |
| 50% | Either | 3,554 to 3,723 | 2,051 to 2,204 | 0.57 to 0.59 |

The last row is no evidence. Deleting half of the documents makes the search itself cheaper, which hides the cost. A count bounds that case: such a query has about 22,000 postings, and a whole pass over them
at an assumed 1 to 2 ns each takes 22 to 45 µs, whatever is hidden.

The searches came one at a time over HTTPS with an audit line, so most of their time was not the scan. The added 26 to 158 µs would be a larger share of a busy node's, and a word's first pass grows with the shard.

## The design

1. **The rule.** The request's `statistics_of` is a filter, of which a key's own is always part. The statistics count the documents that pass it, and the receipt's `scoring` is 100 above the token rule.
   It is a field of the request, and not of the receipt, so that an export of a rerun, or anyone else, can repeat a reviewer's ranking. It travels inside the text query, so rounds, guesses, the proof and the reference needed no new message.
2. **A shard** evaluates the filter once for each snapshot, and counts each term's holders in that set (`index/src/census.rs`).
3. **The kept counts.** The plan was to stamp them with the last patch of a tested attribute. A census instead compares the set with the last one that it saw, and logs the difference. So it need know nothing of patches, deletes or purges.
   A view of an older snapshot keeps its difference to itself, or pages would fill the log going back and forth.
4. **After a purge** nobody knows whether the purged documents had passed the filter, so a receipt's count of documents must only lie within their number of what is left.

This deleted the flags of visible terms from guesses, batches of endings and the ranker. The round that withholds statistics is left for a cluster at version 6.

## Pages

| what a page of an old snapshot counts | verdict |
|---|---|
| What passed the filter at that snapshot | It keeps paging. But privilege is marked after the import, so any key could search the snapshot of the import with `skip_hidden`, and learn all that it did before. |
| What is still visible | Every mark would change every score, and end all colleagues' paging. |
| The statistics that the client sends back | No verifier could check them. |
| A plain digest of the first page's statistics | It would confirm guesses at them. |
| **What was visible at the first page, on showing a voucher** | Chosen. The voucher is a keyed hash of the words, the filter and the two snapshots. It rides in `fingerprint`, which the clients of 0.8.0 already send back. |

The price is that a later page without a voucher is refused once a document has been hidden: one that is written by hand, or follows a batch or a rerun.

## Measured

One release build served one shard of 320,000 documents of 60 words, drawn by Zipf's law from 200,000, on a very busy AMD Zen 5. Each query of three words went twice over HTTP, in random order, with the same filter, once with `statistics_of`
and once without. A document was marked after every twelfth query. The figures are the node's CPU in µs for the best 20, in three runs of 500 queries. The side without also lacks the old search for visible terms, so a key's own search lost less than this.

| hidden | the words | without | with | ratio |
|---|---|---|---|---|
| 5% | All but the 50 commonest | 1,841 to 2,062 | 1,975 to 2,272 | 1.07 to 1.10 |
| 5% | All | 1,569 to 1,658 | 1,679 to 1,798 | 1.07 to 1.11 |
| 50% | All but the 50 commonest | 2,141 to 2,661 | 2,201 to 2,716 | 1.02 to 1.05 |

That is within the bound of 15%. But much of each figure is HTTP and waking threads, so the share would be larger on a saturated node, which was not measured. Nor were a larger shard and the first use of a filter.
Timing the two sides in separate blocks gave ratios from 0.83 to 1.30, which was the machine's noise.
