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

The price is memory: the rows stay on the heap like all others, and each adds an entry to a log. See the figures below.

## What searches read

Each segment has, for each patched attribute, a log of the operations on its documents. It is filled as the log of removals is, and a snapshot sees a prefix of it.
Filters, sorts and facets ask `SegmentView::layers` for an attribute, and get columns of the same kind as an unpatched one's.

- A *fold* is a whole column at one prefix. Checkpoints, merges and opening a shard make one, so a search at rest reads a single column.
- Between folds a search gets the nearest fold and an *overlay* of the documents that differ. It makes a new fold if over 256 operations lie between.
- An overlay can lead backwards too. That matters because a search's snapshot is often a few writes behind the replica, and would otherwise replay the log from its start.

`add` and `remove` depend on the list as it was. Reading each document's record for that would make applying a patch touch the disk.
But a column only needs to know which keywords a list holds, and the segment's own column says that. The one exception is a list that reaches
its limit of 65,536, where duplicates count. A record is read only if it is long enough to hold such a list.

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
