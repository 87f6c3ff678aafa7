# A checked write starves beside a document that keeps changing (open)

**How it shows.** A confined key's large write is `overloaded` for as long as others keep patching one of its documents. So is a load that replaces such a document, if that is large.

**Found by** a model that read the journal.

**Cause.** Each check takes longer than the pause between two patches, and the write has no way to hold its rivals off.

**An attempt that was undone.** After three tries, a write or a load reserved its ids in the log. Every coordinator let its writes to those ids wait until the reservation was released, or for 10 s. Both cases then passed, but a model that tested it found two worse bugs.

- If the reserving node died, a rival waited for 10 s after its key had last been confirmed. So a key that was revoked meanwhile overwrote a later write.
- Waiting rivals held their turns to commit, which the reserving load needed. That stopped the node's large writes to all collections for 10 s.

Another attempt must make rivals wait before they take a turn, and confirm their keys afterwards, or have the log check the key with the commit.

**Test.** `test_a_checked_write_gets_past_a_document_that_keeps_changing`, which is expected to fail.
