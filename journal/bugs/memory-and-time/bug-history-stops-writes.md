# Searches of old snapshots stopped all writes to a node

**How it showed.** Three old snapshots were each searched every ten seconds, on a node of 128 MiB. For as long as that went on, every write got `memory_full`.

**Found by.** A model that tested the memory limit.

**Cause.** Files of history may fill 95% of the limit, and writes stop at 75%. The files were freed only once they had been idle for a while.

**Fix.** Before a node refuses any reservation, it frees the files of history that no running search has marked as in use.

**Test.** `test_the_files_of_old_snapshots_give_way_to_writes`. It once got a search refused on a loaded machine, which we could not repeat. Reading showed two causes, and both are mended.
It took a node for idle whose merges still held memory. And a reservation that came while another was freeing the files was refused without waiting for that.

**Cost.** On such a node, a search of an old snapshot reads its files again after a write.
