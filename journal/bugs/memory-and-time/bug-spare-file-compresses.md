# The spare file kept no room on a file system that compresses

**How it showed.** `log/spare` was one byte repeated, which such a file system stores in next to nothing. A voter would then have no room to start on a full disk. We had no such file system to stage it on.

**Found by** a model that read the journal.

**Cause.** The file was filled with `0xff`.

**Fix.** It is filled with digests of its offsets, and an older one is written anew. If another process takes the freed room first, the voter still waits, and starts by itself once there is room. It can't do without that room, since it must save a vote.

**Test.** `the_spare_file_takes_its_room_on_a_file_system_that_compresses`.
