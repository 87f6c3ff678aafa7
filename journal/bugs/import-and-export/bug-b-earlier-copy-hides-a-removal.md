# B: A removed mailbox came back if an earlier copy of it was left

It was found in the fix of [a purged mailbox](bug-b-purged-mailbox-given-as-new.md).

**How it showed.** An older version had imported a growing mailbox twice, each time as one document. The later one was purged or deleted, and the file grew again. An import added the removed messages.

**Cause.** The earlier document had the first message, and that was taken for proof that the mailbox had not been removed.

**Fix.** A document that was made from other bytes of the file is no such proof.

**Test.** `test_a_removed_mailbox_stays_out_although_an_earlier_copy_of_it_is_left`.

**Cost.** After any purge, a mailbox that is in the collection as one document, and has changed since, needs `--bring-back purged` for its other messages.
