# A: A replica deleted its outdated files before it had read the peer's

**How it showed.** Outdated files were deleted on the strength of a mere listing of the peer's.

**Fix.** That of [E17](../memory-and-time/bug-e17-no-room-for-a-copy.md): the replica first reads and checks the whole checkpoint of a peer that
has matched the hash chain.

**Test.** `old_files_stay_while_the_copy_that_would_replace_them_can_not_be_read`.
