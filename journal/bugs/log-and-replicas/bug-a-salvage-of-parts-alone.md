# A: Salvage passed a new collection's documents for those of a lost one that had no checkpoint

**How it showed.** A collection was lost with the end of the log before its first checkpoint, and a new one got its number. `salvage` gave the lost documents as doubts,
and the new collection's beside them as certain. Nothing was missing.

**Cause.** [The check for a number that was used twice](bug-a-salvage-of-a-number-used-twice.md) compared kept replicas with those in use. Here only parts were kept.

**Fix.** Kept parts now put the replicas in use in doubt too, unless something shows that the collection is the same. Any forced recovery leaves kept parts of collections that go on,
so a node that sets its first parts aside marks each replica that has saved writes as `elder`. If that replica then matches the log, the parts are of its collection.
It is the proof that is recorded, and not the doubt, so folders of earlier releases err on the safe side.

A kept part with the same changes as a saved write would need no mark, but is no proof: a client may send its lost writes to the new collection.

**Tests.** `a_new_collection_does_not_pass_for_a_lost_one_of_which_only_parts_are_left`, the three after it, and `a_collection_that_goes_on_is_certain_beside_its_kept_parts`.

**Cost.** One empty file in a replica's folder, which earlier programs ignore. The saved documents of a collection that went on are listed as `unrelated`, though still written, if a node keeps its parts
without such a replica, and no kept replica shows that it is the same. That is so if an earlier release kept them, if the node had kept parts before, or if its replicas were too new or have moved since.
