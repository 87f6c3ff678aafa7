# Loads that overwrite

**Invariant.** Sending records again changes nothing that has happened to their documents since, unless the user says to replace them.

## Attempts

1. An import was a stream of upserts, so [resuming it wiped tags](../import-and-export/bug-b1-resume-wipes-tags.md).
2. The importer then kept lists of unsettled writes and compared texts, to guess what an earlier run had written. It grew to 2,228 lines, and each guess had a counterexample, such as
   [a lost write that it skipped](../import-and-export/bug-b-resume-skips-a-lost-write.md).
3. The node's [load](../../loads.md) compares each record with its id's last version, and writes on condition that nothing has changed. So [an import only inserts](../../import-only-inserts.md), and needs no memory.
4. `--replace` could still [overwrite a mark](../import-and-export/bug-replace-overwrites-a-mark.md), or take another matter's document. It keeps the other fields, and moves nothing between scopes unasked.

## Open

A replacing load can be refused as `overloaded` beside [busy taggers](late-and-resent-requests.md). No overwrite is known.
