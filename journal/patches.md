# Patches

A patch is a change like any other, stored as one small row of a later segment, and the document's own file is never written again for it.
What the patches have made of each attribute is worked out in memory, as a folded column with a small overlay for the newest ones.
A patch's digest is salted, and a patch by filter is turned into patches by id before it is committed.

## The problem

Most writes in a review change one tag. An upsert needs the whole document, indexes its text and codes its vector again, and leaves
the old version behind for merges to move. It also loses data: two reviewers who read a document and each write it back with their own tag keep only one of the tags.

## Where patches are stored

| option | |
|---|---|
| Turn a patch into a new version on each replica | It mends the lost edit, but each tag still costs a whole document of disk and indexing. |
| A file of patched values beside each segment, rewritten as they change (Lucene's doc values updates) | Quick to open. But every old snapshot must stay readable, so no value can be dropped. And a second kind of file would need its own copy, scrub, digest, history and erasure. |
| **Rows of ordinary segments** | Chosen. Checkpoints, merges, copies, the scrub, replicas' digests, history and purges work on rows, so they took few changes. |

Only the last was built. Patch rows have no postings or codes, so merges send them to the segments that hold history, which searches skip.
A segment stores each distinct edit once, and so do parts, pages of history and archives.

The price was memory: the rows stayed on the heap like all others, and each added an entry to a log. The figures below are from then.
[Both are now given back](bugs/memory-and-time/bug-e-rows-stay-in-memory.md).

## What searches read

Each segment has, for each patched attribute, a log of the operations on its documents. It is filled as the log of removals is, and a snapshot sees a prefix of it.
Filters, sorts and facets ask `SegmentView::layers` for an attribute, and get columns of the same kind as an unpatched one's.

- A *fold* is a whole column at one prefix. Checkpoints, merges and opening a shard make one, so a search at rest reads a single column.
- Between folds a search gets the nearest fold and an *overlay* of the documents that differ. It makes a new fold if over 256 operations lie between.
- An overlay can lead backwards too. That matters because a search's snapshot is often a few writes behind the replica, and would otherwise replay the log from its start.

`add` and `remove` depend on the list as it was. Reading each document's record for that would make applying a patch touch the disk.
But a column only needs to know which keywords a list holds, and the segment's own column says that. The one exception is a list that reaches
its limit of 65,536, where duplicates count. A record is read only if it is long enough to hold such a list.

The first version (580758f) built each amended document's list as strings and applied the model's own function to it. Patching a list of recipients, that took about a third
of a node's CPU. Now a fold decides only the keywords that patches named, and takes the rest from the segment's column in one pass.

## Does the document exist?

A patch of an absent document is refused, so a patch needs a look-up that an upsert doesn't. At first (580758f) it read the log and asked the shard before the write
began. That was a second read of the log for each patch, outside group commit, and it made the replica index its gathered small writes at once.
Now the look-up comes between storing and committing, and uses the ledger that the write's group has just read. If the node has a replica of the shard, and no pending write
may have deleted the document, it sends no message at all. The price is that a refused patch has stored its parts, which then expire like any others.

## Salts, and what they did to idempotency

A purge keeps each change's digest so that hash chains still verify. The digest of `responsive = true` could be guessed in two tries, so each patch has 16 random bytes
in its digest, which the purge erases. One salt for a whole write would not do, since the other documents' patches would keep it.

That broke idempotency keys, which remembered the write's digest: a retry has other salts, and a retry by filter may choose other documents.
Deriving the salts from the key would have kept the digest stable, but keys such as `batch-7` are as easy to guess as the tag. So a commit now
carries a *fingerprint* of the request, which its key remembers in place of the digest. The log doesn't keep a patch's count. A retry gets the
write's number from the log, and asks the shards how many changes that write has.

## Keys with a filter

Such a key's write is checked, and the log refuses it if another write may have touched its ids since. A write of thousands of ids overlaps every
other, so with colleagues tagging all the time, no bulk tag by such a key could ever have got through. The log now remembers which attributes a write
of patches named, and it overtakes only a check that tested one of them.

## A purge and scopes

An erased version keeps its value of `cluster_by`, so a scoped search can tell that the purge took nothing from it. We wanted that value in the hash chain.
But the upsert's digest is frozen and hides it, and putting it in the purge would need a read of every version before the commit, with
a guard against writes in between. So it is unsigned, and `verify` says when it relied on one.

## Figures

From `benchmarks/patches.py`: a million made-up e-mails of 40 words, without vectors, in four shards, with release builds. The machine had 32 cores and was
shared, with a load average of 40 to 90, so the times are noisy and none is from a quiet machine. Each bulk patch sets a boolean, and adds to and removes from a list with 200,000 distinct keywords.

| | target | measured |
|---|---|---|
| Patching 100,000 documents by filter, three nodes: the median of 50, in four runs | under 1 s | 0.34, 0.30, 0.42 and 0.60 s |
| The slowest of the 50, in those runs | | 0.57, 0.45, 0.74 and 1.21 s |
| The median until a search of the new tag has answered too | | 0.51, 0.48, 0.59 and 0.89 s |
| Disk for each patch and replica | under 200 bytes | 78, and 32 more until the next checkpoint |
| Memory for each patch and replica | | 166 to 192 bytes |

One document a write, 1,000 a second on three nodes beside 100 searches a second, in eight pairs of 6 s. No request was refused. The searches alone took 0.6 to 0.8 cores.

| | cores in all | median wait of a write | its p99 |
|---|---|---|---|
| patches | 1.9 to 3.1 | 21 to 49 ms | 45 to 508 ms |
| upserts of the same documents | 2.2 to 3.4 | 19 to 50 ms | 42 to 172 ms |

Within a pair, patches took 0.82 to 1.03 times the CPU of upserts. The p99 of 508 ms was one run at the highest load, and we did not find its cause.

Searches on one core, after every document was patched five times. A patched and an unpatched node took seven turns each. The target is 1.2 times.

| search | median ratio of CPU | range |
|---|---|---|
| top 10 by text | 1.07 | 0.76 to 1.42 |
| the same, with the hits' attributes | 1.14 | 0.86 to 1.27 |
| the same, among the tagged | 1.10 | 0.82 to 1.70 |
| count of the tagged in one matter | 1.03 | 0.88 to 1.11 |
| count of a keyword in the patched list | 1.11 | 0.71 to 1.64 |
| facet of the tag | 1.00 | 0.95 to 1.12 |

We first measured one cluster before and after its patches, and got ratios near 1. That was no evidence: the fixed cost of a search on three nodes hid everything, and on one node
the machine's noise made the patched one seem up to three times faster. Taking turns showed that fetching attributes cost 1.3 times, because each fetch asked every segment of patches
about its id twice. Those segments are now passed over.

## What is left

- A fold can't pause. The first search of a tag after a large patch of it holds a scan thread for about 0.2 s for each 100,000 documents, unless a checkpoint came first,
  and other searches of that tag wait for it.
- Folds are not stored. Opening a shard replays its patches.
- A patch of other attributes no longer overtakes the bulk patch of a key with a filter, but a steady stream of upserts still can.

## The figures of release 0.7.0

`benchmarks/patches.py bulk` ran a release build of `a9a3e30a` three times on an AMD EPYC (Zen 3, no AVX-512), with other benchmarks on other cores. The three nodes shared ten cores.
Each run has 50 patches of 100,000 documents.

| seconds until | median | worst |
|---|---|---|
| The reply | 0.42, 0.41, 0.39 | 0.54, 0.59, 0.53 |
| A search of the new tag too | 0.47, 0.45, 0.43 | 0.60, 0.64, 0.59 |

For each document and replica, a patch took 42 bytes in the log of parts and 64 in segments in every run, and 83, 80 and 76 in memory.
