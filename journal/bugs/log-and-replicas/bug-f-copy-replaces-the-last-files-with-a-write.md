# F: An older copy replaced the only files that had the writes before a purge

This was a bug in [the erasure beside a full fellow](../archives-and-purges/bug-f-purge-beside-a-full-fellow.md), and was never released.

**How it showed.** One of two replicas died just after a purge, and the other deleted its parts up to it. The first came back with an old disk, while a file of the second failed
its check for a while. The second then copied the first, and deleted the only files that had the acknowledged writes.

**Cause.** A damaged replica took any checkpoint that reached the last trimmed write, since the later writes used to be in its parts.

**Fix.** It first fetches the parts up to the last purge that it lacks. If no peer supplies one, the copy must include that write. Until then the files stay, and are checked again.

**Tests.** `files_that_alone_have_the_writes_before_a_purge_outlast_a_passing_fault`, and `a_replica_that_has_erased_a_purge_alone_is_mended_by_its_full_fellow`, which passed before too.

**Cost.** While a purge is untrimmed, a damaged replica fetches those parts one by one before its copy. If the damage lasts and the fellow has lost the writes too, only a salvage
of the files is left, as for trimmed writes.
