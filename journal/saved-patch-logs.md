# Saved logs of patches

Each segment's log of patches has a packed, thinned part, which is saved in a derived file, so a start replays only the latest patches.
An old snapshot looks up the patches of just the documents that it reads and that have been patched since. A search in one matter folds only its own.

## The problem

A start swept every patch from number 0 on one thread: 19 s after 10 million. So did the first search at a snapshot that any segment's log had been
thinned past, even if it read no patched attribute. Each tag stayed in memory as an entry of a linked list with a slot in a hash map, 62 bytes in all.
And each 256 patches of any matter made the next search in another matter fold the whole column again.

## Where the result is kept

| option | |
|---|---|
| Merges write patched columns into the segment | A large file is never merged again, so it would be rewritten for its tags. A column also lacks the order of a list, and when each document was last patched. |
| One file for the shard | Every small merge changes ordinals, and would have to rewrite all of it. |
| A file for each segment, among the manifest's files and read on demand | Copies and the scrub would need no new code. But damage to something derived would cost the replica, and every fetch could wait for the disk once more. |
| **A file for each segment, read once at the start** | Chosen. If it is missing or damaged, that segment's patches are replayed. The scrub writes a damaged one again. |

Only the last was built. We thought of naming the files `*.segment`, so that 0.8.0 would delete them as leftovers and they would need no new version.
A folder with such a file and no manifest counts as damaged, though, so they have their own suffix and wait for version 7. Until then logs are settled in memory alone.

The manifest names each file, and one write up to which all logs are complete. A file that named its segment itself would not do: after a forced recovery,
a copied segment can have the same bytes and other later patches. A copy therefore comes without logs, and replays once.

All logs are settled together, when the patches since the last time pass 4,096 and a sixteenth of the settled ones. A rule for each segment would let
one old patch of a quiet segment make every start sweep all that came after it.

## Old snapshots

Thinning keeps each document's last operation. So a thinned log is right for a document at every snapshot that sees that operation, whatever it has forgotten
of the others, and it says which documents those are not. Patches' rows are sorted by id, so those documents are looked up, newest file first, until a `set` or `unset`.
The result is an overlay on the newest fold, for the documents that the search has left when it reaches the attribute. That covers a plain filter on `cluster_by` too.
The same overlay serves a narrow search at the present, when the fold is far behind.

The sweep for old snapshots, its cache of two snapshots, and the queue for it in `search` are gone.

## A wrong guess: the replay was not all of a start

With the logs saved, a start after 3 million patches still took 7.4 times as long as one after 300,000. The profile showed no replay. It showed the check that
a replica makes before it serves: it hashed every change that it had ever had, sorted by write, to compare the chain with the log's.

| option | |
|---|---|
| Take the chain that the log gave with the last write | That compares the log with itself, and checks nothing. |
| Hash in the background, after the start | The replica would serve content that it has not checked, and still spend the time. |
| **Keep the chain that the replica computed from its rows in the manifest** | Chosen. Each checkpoint extends it. A copy comes without one. |

The old check would also have noticed a merge that lost a row, at the next start. Now each checkpoint, merge and erasure compares a sum over its inputs' digests
and numbers with one over what it reads back, before the inputs are deleted.

## What a start still paid for history

Ten times the patches still made a start three to four times as dear. The shard opened in a twenty-fifth of that time. The rest had two causes of about the same size.

- **Readiness waits until every file has been hashed,** and a patch takes 60 bytes for good. Not waiting for files of history would have ended the growth. But they can't be made again, and a ready node
  is the promise that another disk may be lost. They are now read past the page cache, which no search needed them in.
- **The Raft log** had 5 bytes for each patched id, and a start reads and rewrites it. It is now compacted once it has been quiet for 5 s. A busy log is bounded as before.

Neither was timed by itself, and together they did not end the growth. In one run on a quiet AMD EPYC, a start took 0.05 s of CPU after 300,000 patches, 0.19 s after 3 million and 0.40 s after 10 million.
What stood in the way was the hashing.

## Fewer bytes, and a quicker check

Of the 105 ms that ten times the patches added to a profiled start, 40 were BLAKE3 over 180 MB. Most of the rest was reading that, and fresh pages for the log's window of recent ids, which is bounded.

| option | |
|---|---|
| Be ready before the files of history have been read | It is the only way to a start that doesn't grow at all, and it would weaken what readiness promises. |
| Store each id once in a file | It saves a quarter, but only where the same documents are tagged again and again. |
| **Leave out the patches' digests** | Chosen, from version 7. A patch takes 28 bytes and not 60. Its digest is computed for the hash chain and for the check of a merge, which now covers its content. |
| **Check by XXH3 at a start** | Chosen. The manifest has that checksum for each new file, of documents too. Copies and the periodic scrub check BLAKE3 as well. |

The first by itself took the ratio of the two starts to 2.2 on a busy Zen 5. Another run there gave 16, perhaps because its checkpoint had not ended before the stop.
With both, a start on a quiet AMD EPYC took 0.05 s of CPU after 300,000 patches, 0.07 s after 3 million and 0.11 s after 10 million, three times each. Patching took 6% more CPU than in 0.8.0, in one run.
A start still reads every byte, at about 5 ms of CPU for a million patches. Over half of those bytes are salts, which can't be shared or compressed.

## A fetch that held all amendments

To read a document at a forgotten snapshot, its patches were made into a small log. A list that was amended for years was in memory whole, and unreserved.
Reserving would have turned that into a refusal. Instead the rows are found newest first, and read again oldest first in batches. With 40 MB of amendments a fetch takes 0.7 MB.
