# E: purges of absent ids stayed in memory

It was found in the fix of [E1](bug-e1-deletes-fill-memory.md).

**How it showed.** A node that an earlier program had given a million of them still took 487 MiB to start under a limit of
256.

**Cause.** They stayed in the rows.

**Fix.** A purge is now idle too if nothing was written under its id, or nothing since the last purge.

**Test.** `purges_that_remove_nothing_leave_their_ids_on_the_disk` and
`purges_that_erase_something_still_do_among_many_that_do_not`.

**Cost.** The same start takes 173 MiB, and about 9 s instead of 2.
