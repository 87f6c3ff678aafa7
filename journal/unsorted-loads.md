# Unsorted bulk loads

Large writes queue at their coordinator before they look anything up, so that few are ever between a look-up and a commit. The coordinator rules out the rivals that it knows, and Bloom filters make the rest cheap.
The leader gives all copies of a slow commit one entry in the log.

## The problem

[The first cure](scope-chains.md#learning-the-old-scope) of the collapse on 200 machines ignored writes to other shards. That does nothing if each batch touches all shards, as an ordinary user's do.
`benchmarks/many_loaders.py` shows it on one machine, because its documents have one word: 16 nodes, 512 loaders, and 768 batches of 4,000 random ids in up to 5,000 matters.
That is twice as many ids under way as the window holds.

| on 8 cores of a busy AMD EPYC (Zen 5) | seconds | µs of CPU a document | entries a write | failed requests |
|---|---|---|---|---|
| c7f73982, which has no chains, notes or hashes of ids | 12.4, 13.2, 12.5 | 31, 34, 31 | 1.2, 1.4, 1.4 | 55, 23, 0 |
| Before | 46.0, 50.7 | 116, 127 | 4.1, 4.9 | 1,221, 1,671 |
| With the queue and the filters | 21.0 | 51 | 2.4 | 29 |
| And one entry for all copies | 17.8, 18.5, 19.6 | 45, 46, 49 | 1.5, 1.6, 1.4 | 1, 22, 2 |
| The route `load`, before and after | 33.7; 21.4 | 85; 54 | 3.5; 1.8 | 687; 7 |

Only the first row is a release build. The others are optimised without LTO. Without cores of their own, the first two rows took 17 and 103 seconds.

## Four causes

1. **Writes queued at the log, after their look-ups.** All that were ahead of one were its rivals. Once those overflowed the window it was refused, and queued again.
   Each node now has a share of a quarter of the window. Making the window larger would only have moved the cliff.
2. **Each pair of writes was compared.** A full block of the window now gets a Bloom filter when it is first needed. One table from hash to write would be linear, but every command copies the state, and it would have to live beside that.
   With the queue, the log has at most about 32 blocks to look at. The queue and the filters were not measured apart.
3. **Conditional writes had the same flaw,** and `import` sends nothing else. Their check dates from before the parts are stored, and every node repeats it. The coordinator now moves that snapshot forward too.
4. **A commit that takes 600 ms is sent again by another route,** and each copy became an entry. That is old, but an entry had a few KB and now has 120. I found it only because the log's folder was four times the size that the writes explained.

A shard whose replicas were all over a second behind also failed the look-up, so that the client sent the write again. The write now waits.

## A write of over a million ids

Its commit has no hashes, so any other write sent it back, and the new look-up took long enough for the next to come. But an id that has a home loses it only by a move. So a commit says whether it moves anything, and a huge one has the hashes of its homeless ids.
The coordinator keeps all hashes, and after a refusal looks up again only if one really matches. Deleting 1.1 million documents beside ten writes a second failed after 37 to 40 seconds. It now takes 3.2 beside new documents, and 3.4 beside moves.

## What is left

With 48 nodes on the same 8 cores, and batches of 2,000, a part has 40 words. The load then takes 41 to 46 seconds, against 16 for c7f73982. Without `cluster_by` it takes 33 to 38, so about a fifth is the chains.
The profile of the rest is flat: small segments and their merges, the notes' extra call to every node, and resends after the elections that so starved a cluster has.

Every node still extends one chain for each matter of each write.
