# A document's history, and the authors of writes

Each write records who sent it and when, once for each shard that it touches. No digest covers that record. A document's history is replayed on demand from the changes that the shard keeps anyway.

## The problem

"Who took the privilege mark off this?" could be answered only by joining a backup's writes to the audit files of every node, by the write's number.

## Where the author goes

| option | for | against |
|---|---|---|
| Search the audit logs | Nothing new is stored | They are on 400 nodes, are moved away, and are in no backup |
| In the patch's edit | It would ride through parts, segments and archives unchanged, and the hash chain would cover it | Upserts and deletes have no edit, yet an upsert is how marks get lost. Segments store each distinct edit once, and a time would make all distinct. |
| In the log | One copy | Every node would hold 17 million more entries a day, at 200 writes a second |
| **Beside the write's hash chain in the segment** | Merges, copies, splits and backups already carry such records | 32 bytes for each write and shard, and each distinct name once for each segment |

The hash chain leaves the author out. A write that is sent again has another time, and perhaps another key, and must still be the same write. A package for the other side must verify without naming the reviewers.
So an author is as trustworthy as the node's disk and the archive's signature, and no receipt proves it.

## What a confined caller is told

A history must not be a way around the rule for old snapshots, so it uses that rule: a state is told only if a fetch could show it. A property test compares the two.

Leaving out the hidden states is not enough. The patch that takes a mark off would show the hidden value as its `from`. Comparing with the last state that was told cures that, but then names the person who took the mark off as the author
of all that others did meanwhile. So that entry is of its own kind, `reveal`, and has no author.

The shard replays the id's changes from the first, and keeps only the page that was asked for. Starting from the page's own snapshot would need the whole shard's patches replayed up to there.
Through Python, with a test build on a busy AMD EPYC (Zen 5), a history of one change took 10 ms, and all three pages of one with 2,501 changes 137 ms.

## Holds on one matter

The log decides whether a purge may commit, but doesn't know any document's scope. So the purge's coordinator asks the shards for the scopes of all versions, and the commit says at which position it did. The log refuses it if a hold
is newer than that, or if one of the documents has been written since. Both use the field that conditional writes already have. A deleted or moved version counts, since the purge would erase it from the held matter's history.
