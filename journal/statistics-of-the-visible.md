# Text statistics of only what a key sees

A key with a filter should be scored by statistics of the documents that pass that filter, under a new rule of scoring. A trial put the cost at 1 to 6% of a search, and the bound was 15%.
It is not built yet, because the path of a search was being rewritten.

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
So the built design must be measured again, with large shards, common words, and reviewers who mark meanwhile.

## The design

1. **The rule.** Under the new `scoring`, a receipt's request names `statistics_of`, the key's own filter. `documents`, `tokens` and `holding` count the snapshot's documents in the scope that pass it, less those that `skip_hidden` leaves out.
   A search's other conditions still change no score. A key without a filter keeps the old rule, and an old receipt reruns by the rule that it names. It needs cluster version 7.
2. **A shard.** `Task::StatisticsWithin` already evaluates the key's filter and looks into each word's postings, to learn which words are visible. It would count instead: `Removals::holding` with the filter's set in place of the visible one.
   It probes the hidden documents if they are few, and otherwise passes over the list.
3. **The cache.** Sums for words in at least 256 documents are kept by segment, scope and the filter's digest. They are stamped with the last patch of a tested attribute, and corrected by the documents that changed since, as `sum_after` does for removals.
   Without that correction each mark would cost every word a new pass.
4. **One round.** Nodes guess from the same counts of their own shards, and the proof sums the shares as it does now.
5. **Bounds.** Block maxima are of frequencies and lengths, and hold for any statistics.
6. **Verifiers.** `reference::History::statistics` takes the filter. A package then needs the filter's attributes, or else allows for withheld documents as it does now.

This deletes the withheld statistics (`StatedStatistics::within`, the flags of visible terms and `hides_words`), except in reruns of old receipts.

**What it costs users.** Keys with different filters get different scores. With `skip_hidden`, a mark changes the scores of a later page, so such a page needs a `fingerprint`, as one with rank fusion does.
The alternative is to count what passed the filter at the page's snapshot. That keeps paging, and tells only of documents that passed the filter then, which the key may or may not have read. It should be tried first.
