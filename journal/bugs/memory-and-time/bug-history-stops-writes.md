# Searches of old snapshots stopped all writes to a node

**How it showed.** Three old snapshots were each searched every ten seconds, on a node of 128 MiB. For as long as that went on, every write got `memory_full`.

**Found by.** A model that tested the memory limit.

**Cause.** Files of history may fill 95% of the limit, and writes stop at 75%. The files were freed only once they had been idle for a while.

**Fix.** Before a node refuses any reservation, it frees the files of history that no running search has marked as in use.

**Test.** `test_the_files_of_old_snapshots_give_way_to_writes`. Its first form had a node of 64 MiB, and got a search refused in about one run of five.
That node used 41 MiB at rest, and one snapshot's files took up to 20, depending on the merges. The refusal was right, so the test now has a larger node, on which the old program still fails it.
A model that had not made that change agreed: the old form demanded an answer that the documented ceiling of 95% forbids. With only the freeing turned off, the new form failed both of two runs with `memory_full`.
Reading also showed that a reservation was refused while another was still freeing the files. It now waits for that.

**Cost.** On such a node, a search of an old snapshot reads its files again after a write.
