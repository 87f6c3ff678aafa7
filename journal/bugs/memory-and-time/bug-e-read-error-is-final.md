# E: After a read error, a replica never looked at its files again

**How it showed.** A replica that had once failed to read a file never looked at it again before a restart.

**Cause.** The verdict "damaged" was final.

**Fix.** A damaged replica that has found no copy checks its files again, every ten seconds plus ten times what the check
took.

**Test.** `a_lost_shard_takes_no_writes_and_comes_back_when_its_file_can_be_read_again`.

**Cost.** A replica that waits for a copy spends up to a tenth of the time reading its files.
