# E6: One unreadable block was SIGBUS at every start

**How it showed.** A block that gave EIO, in a segment or a file of parts, killed the node at each start, so it never copied
from its peers. And a replica that had once failed to read a file never looked at it again before a restart.

**Cause.** The files were read through memory maps before anything had checked them, and the verdict "damaged" was final.

**Fix.** Segments are checked with ordinary reads before they are mapped. Files of parts are never mapped, and a block that
can't be read costs only the records in it. A damaged replica that has found no copy checks its files again, every ten seconds
plus ten times what the check took. A block that fails under a running node's map still ends that process, once.

**Tests.** `a_file_with_an_unreadable_block_is_never_mapped_but_replaced`, `an_unreadable_block_costs_only_the_records_in_it`,
and `a_lost_shard_takes_no_writes_and_comes_back_when_its_file_can_be_read_again`.

**Cost.** A replica that waits for a copy spends up to a tenth of the time reading its files.

**A bug of the fix.** The records in an unreadable block were not in the catalog, so garbage collection deleted their file. A
fault that passed, such as a loose cable, thus destroyed acknowledged writes. Such a file is now set aside as `.kept`, reported, and read
again at each start (`a_file_that_could_not_be_read_at_one_start_is_still_there_at_the_next`). An operator must delete it.
