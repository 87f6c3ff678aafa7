# F: A move waited for ever for a target that lacked memory

**How it showed.** The target's copy was refused with `memory_full` again and again, and no other node was tried.

**Cause.** Only a full disk counted as [a lack of room](bug-f-move-to-a-full-disk.md).

**Fix.** A replica that has been unable to copy or replay for some seconds for lack of memory counts too. So does a node that has no memory to begin a copy.

**Test.** `a_target_that_lacks_the_memory_to_copy_is_not_waited_for`.

**Cost.** Peers keep no purged parts for such a replica either, so it may need a copy. A target that can copy, but refuses new documents, is still given the replica.
