# C: a collection could not be restored in the memory that it was loaded in

**How it showed.** 300,000 short documents were loaded under a limit of 256 MiB, and their restore under it was
`memory_full` for good.

**Cause.** A restore sent a whole file of the archive at once, which there held a hundred writes.

**Fix.** After `memory_full` it sends the writes in halves, down to one.

**Test.** `a_node_restores_a_run_that_is_too_much_for_its_memory_at_once`.

**Cost.** None. One write is never split, and its archived form can need about twice the memory of its request.
