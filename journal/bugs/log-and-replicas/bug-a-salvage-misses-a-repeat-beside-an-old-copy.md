# A: Salvage still missed some repeated writes, and listed no doubt

**How it showed.** A document was written, deleted, saved, and written again as at first, and then the shard's last saved write was repeated too. Given an old copy of a folder beside the others, `salvage`
left the document out, and listed no doubt. It was found by reading, and a random history of repeated writes lost a document too.

**Cause.** A part that looks like a saved write passed for it unless one of several signs showed a repeat, and each sign had a gap. The old copy still had the delete's part, so that didn't count as freed.
The order of a node's parts counted only if the node had not saved the original, and misled if two writes were committed in the other order. And an id whose documents had all been purged had no last write to compare with.

**Fix.** One rule now lists the doubt, whatever the signs say: a node has saved or stored an id's last saved write, and has another part for that id. Any two acknowledged writes have a node in common. The signs only choose the version that is written.
A part with purged content counts only if it lies after that write, since every purged id would otherwise be listed until the sweep ends. [A later fix](bug-a-salvage-misses-a-repeat-on-a-node-that-missed-all.md) widened the rule.

**Tests.** `an_old_copy_of_a_disk_hides_no_repeated_write`, `a_repeat_that_is_stored_before_the_last_saved_write_and_committed_after_it_is_listed`, `a_document_that_is_written_again_as_before_its_purge_is_listed`,
`whatever_comes_out_wrong_is_listed`.

**Cost.** An id is also listed, with its saved version, if a folder still has the parts of two saved writes to it.
