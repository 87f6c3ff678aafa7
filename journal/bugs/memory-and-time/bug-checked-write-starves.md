# A checked write starved beside a document that keeps changing

**How it shows.** A confined key's large write is `overloaded` for as long as others keep patching one of its documents. So is a load that replaces such a document, if that is large.

**Found by** a model that read the journal.

**Cause.** Each check takes longer than the pause between two patches, and the write has no way to hold its rivals off.

**An attempt that was undone.** After three tries, a write or a load reserved its ids in the log. Every coordinator let its writes to those ids wait until the reservation was released, or for 10 s. Both cases then passed, but a model that tested it found two worse bugs.

- If the reserving node died, a rival waited for 10 s after its key had last been confirmed. So a key that was revoked meanwhile overwrote a later write.
- Waiting rivals held their turns to commit, which the reserving load needed. That stopped the node's large writes to all collections for 10 s.

**The cure** is that reservation again, with the wait in another place. A write now gives way before it begins, where it has no turn and has stored nothing. Rivals that are under way go on, and cost the
reserving write one more check. A waiting write's key is confirmed after the wait, and since version 8 the log checks it with the commit too.

**Tests.** `test_a_checked_write_gets_past_a_document_that_keeps_changing`, `test_a_replacing_load_gets_past_taggers_on_all_nodes_and_keeps_their_tags`, and
`a_reservation_whose_node_has_died_delays_only_its_own_ids_and_only_once`.

**Cost.** Writes to the reserved documents wait for one check and commit, and for 10 s if the reserving node dies meanwhile. The log gets two more commands, one with the ids' hashes. Nothing is reserved during a rolling upgrade.
