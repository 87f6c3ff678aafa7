# A: The spare file got writes refused for good

**How it showed.** With a journal of 56 MiB and 156 MiB free, bcd56c1 took writes. Later programs made `log/spare` as long as the
journal, which left less than the reserve, and answered `disk_full`.

**Cause.** The file shrinks only when the log is compacted. With ample memory that waits for more entries, and the writes that would bring them were refused.

**Fix.** With less than 256 MiB free, and room for a snapshot, a voter compacts its log at 1 MiB. That frees the journal and the spare file both.

**Test.** `the_spare_file_does_not_keep_the_room_that_writes_need`.

**Cost.** On such a disk a voter writes snapshots more often, and as the leader sends one sooner to a voter that lags, [at first without end](bug-a-one-snapshot-after-another.md). Writes may
still be refused until the first compaction has ended.
