# A: A part that was only in the page cache passed for stored

**How it showed.** It was found by reading, and then staged. A node took back a part that it had lost, and its process ended before the sync, or after the sync had failed. The next start read the part
from the page cache, and was ready. The other copy's disk was then allowed to go, and after a loss of power the shard never served again.

**Cause.** A start trusted every record that it could read.

**Fix.** A start syncs the files of parts. The first read of a part from an earlier start also checks it on the device. If it is not there, the replica stores it again, or else is not ready before a checkpoint has it.
The disk of the tests now hides what a failed sync has dropped from such a read, as Linux does.

**Test.** `a_part_that_is_only_in_the_page_cache_does_not_pass_for_stored` fails without either half of the fix.

**Cost.** One sync for each file of parts at a start, and a second read of each part that is replayed. A file system without direct IO can't show what a failed sync has dropped.
