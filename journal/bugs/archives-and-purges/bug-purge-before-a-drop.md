# A purge just before a drop never reached the archive

**How it showed.** After a backup, a purge and a drop, the next backup succeeded without a word. The archive kept the text, and a restore served it.

**Found by** a model that tested the operator's tools.

**Cause.** A backup visited only the cluster's collections, and a drop forgot the purge.

**Fix.** From version 6 on, the log remembers the number of a dropped collection's last purge. A backup of all collections compares it with each folder that it has not visited, and fails until the operator has restored and purged that collection, or taken the folder away.
It can't erase by itself. The archive's hash chain must explain each erasure by a purge, and the writes that lead to that purge went with the drop. To refuse the drop would not help, since the cluster doesn't know its archives.

A restore and any write then silenced that failure, since the archive's last write had passed the purge. So the command also sends the ranges that the archive's history has lost.
And the log keeps short hashes of the ids of the latest purges, from which each later purge takes those that it names. A purge in a lost range counts as missing until none of its hashes is left.
While the restored collection lives, its backups name that purge and succeed, since the archive then has nothing that the cluster lacks, and the restore may have been meant to undo it.

**Test.** `test_backups_fail_while_a_dropped_collection_has_purged_content`, `test_a_restore_and_a_write_do_not_silence_a_purge_that_the_archive_lacks`.

**Cost.** Two numbers in the cluster state for each such drop, and [the hashes](bug-undone-purge-is-sampled.md). The backup fails too if the purged documents were newer than the archive. Earlier drops, and those of another cluster, are not known.
