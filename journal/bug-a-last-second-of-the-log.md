# A: The parts of the last writes are deleted if the log and the marks lose nothing else

**Open for the last second.**

**How it showed.** A write was acknowledged, and a second later all nodes stopped. The log and the marks were put back to just before the write. The nodes
started on their own data folders, and deleted its parts instead of keeping them. Release 0.3.0 has this bug.

**Cause.** `data/followed` was written only every ten seconds. The log still reached the position in it, so it seemed to explain everything, and the parts
passed for those of a write that was never committed.

**What was fixed.** The file is written each second in which the log has grown. That leaves one second, or longer on a node that lags or can't write the file.

**Why the rest is open.** A node stores a part before its commit, and the client is answered before the node has recorded the commit. Until then its disk is bit for
bit that of a node which lost power with a write in flight. Two cures were considered, and neither was built:

- To keep every uncommitted part at a start would leave files after any crash under load. No purge reaches those until an operator deletes them.
- To answer only once the replicas have recorded the commit needs a new message, and a second round of syncs for every write.

**Tests.** `a_write_that_the_log_has_lost_is_kept_if_it_was_a_second_old`. `a_write_that_the_log_has_lost_is_kept_however_new_it_was` is expected to fail.

**Cost.** While the log grows, each node replaces a small file every second, as it does its marks.
