# The last copy of a write

**Invariant.** A majority of a shard's replicas have each committed write, and can show without the log that it was committed. Files are deleted only once that holds without them.

## Attempts

1. A part said nothing of its commit, so a log that had gone back made it garbage. Release 0.6.0 kept *unclaimed* parts for 30 days within a budget, and bred bugs such as
   [those that gave way](../log-and-replicas/bug-a-unclaimed-parts-give-way.md). [Commit notes](../../commit-notes.md) record the fact instead, for about a fifth more latency in a small write.
2. Moves and copies trusted that only a minority had failed, and deleted [a move's target](../log-and-replicas/bug-f-cancelled-move-deletes-the-last-copy.md) or
   [the old files](../log-and-replicas/bug-f-copy-replaces-the-last-files-with-a-write.md) too early. Each deletion now waits for a copy that is known to have the writes.
3. A salvage guessed which parts were committed, and took [resends for new writes](../../salvage-of-earlier-parts.md). It now takes what a note or a checkpoint names, and only lists the rest.

## Open

No loss is known. Parts from before version 5 have no notes, so a salvage can only list them. A replica that falls behind in a bulk load makes its peers keep its parts.
