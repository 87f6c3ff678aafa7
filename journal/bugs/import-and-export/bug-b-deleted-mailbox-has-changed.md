# B: A mailbox that was deleted as one document comes back once it has changed

**How it showed.** An older version took a mailbox for one message, and that document was deleted. The file changed, and an import added all its messages.

**Cause.** The document's id came from the bytes that the file had then. Its `source` would lead to it, but only at a snapshot before the deletion, and nothing tells which that is.

**Fix.** The shards still have deleted versions, so the route `versions` can now be asked whether one of them passed a filter (`index/src/deleted.rs`). For each such mailbox whose first
message is missing, the import asks for its `source` and the keywords of `--set`. Trying the id of each beginning of the file would have found only a file that has merely grown,
and in quadratic time, since the hash begins with the length.

**Tests.** `test_a_mailbox_that_was_deleted_as_one_document_stays_out_after_it_has_grown`, `test_a_mailbox_that_was_deleted_as_one_document_stays_out_however_it_has_changed`
and `test_a_deleted_mailbox_keeps_out_none_of_another_name_or_custodian`.

**Cost.** One request for each such mailbox, whose work grows with the collection's deletions: about 0.5 s for 200,000. It is a new task, which 0.3.0 drops, so during an upgrade it fails while a shard has no
upgraded replica. Another mailbox with the same `source` and `--set` is set aside too, and with `--ignore source` any deletion counts. A node of 0.3.0 can't be asked.
