# B: A mailbox that was purged as one document came back

**How it showed.** An older version had taken a mailbox for one message. That document was purged, and a repeat of the import added all its messages but the first.

**Cause.** Only the first message was looked for under the id of the whole file.

**Fix.** Every message is left out if that id was deleted or purged. The id changes with the file, and a purge leaves nothing else to find it by. So if
the collection has had a purge and has no trace of such a mailbox, [any import](bug-b-purged-mailbox-given-as-new.md) sets its messages aside and says why.

**Test.** `test_a_mailbox_that_was_removed_as_one_document_stays_out`.

**Cost.** In a collection that has had a purge, a new mailbox with a dot in its name needs `--bring-back purged`.

A file that has changed since its one document was merely deleted [is found in another way](bug-b-deleted-mailbox-has-changed.md).
