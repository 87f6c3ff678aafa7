# A request that waited inside a node undid what came after it

**How it showed.** A purge waited for its node's hung disk, or the node was paused while it stored the parts. The purge was repeated elsewhere, a redacted version was written, and the first purge then erased it. A load brought purged text back in the same way, and an undated write went to a namesake.

**Found by** a model that tested [the guard against late requests](bug-late-request-undoes-a-later-one.md).

**Cause.** The guard counted a purge only if the whole process had stood still, and was asked only before the parts were stored. It dated an undated request by that moment too.

**Fix.** A request is dated by the last position that its node had within a second of reading it. The commit of a write, a load or a purge carries that position, and the log refuses it if one of its documents may have been purged since. Patches had that field already, so no format changes, and purges of other documents stop nothing.

**Test.** `test_requests_that_waited_inside_a_running_node_undo_nothing`.

**Cost.** A write that takes over a second is `overloaded` if one of its documents is purged meanwhile.

**Two later finds,** by a model that tested this fix. After a stall the node asked only whether the *last* purge fell into it, so any later purge hid the others. A stall now remembers whether it had any: see
`test_a_later_purge_of_another_document_lets_no_late_write_in`. And at cluster version 4 the log knows no ids, so unrelated purges refused slow writes. The rule now begins at version 5.

A model that tested the fix found the guard off during an upgrade from 0.6.0. A stall now counts there too: `test_a_write_that_waited_in_a_paused_node_undoes_no_purge_during_an_upgrade`.
Other waits don't, since that log knows no ids and would refuse slow writes for unrelated purges.
