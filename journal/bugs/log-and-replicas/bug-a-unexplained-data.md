# A: A node deleted whatever the log didn't name

**How it showed.** Under an empty, rolled-back, forced or foreign log, nodes deleted intact replicas and parts, often the
last copies of acknowledged writes.

**Cause.** "The log doesn't name it" was taken for "it was dropped, moved or never committed". That holds only if the log
continues the history under which the data was stored.

**Fix.** `data/followed` records that history: the lineage, two positions, and the random nonce of the node's registration.
From version 4 the cluster state keeps a node's last 64 nonces, so an old disk of the same log is still recognised. If the
log doesn't continue it, or has no drop that could explain a folder, the node marks every replica and renames every file of
parts before it registers. A marked replica is never deleted or overwritten, and loses its mark if it matches the hash chain.
So does a replica with sound files that fails that test get the mark. The node reports what it keeps in its log and, by
`NoteUnexplained`, in `erasing`. Records of each drop would not have been enough: another log uses the same ids again, and a
part whose commit was lost looks just like one that was never committed.

**What it can't see.** A log that is rolled back without force, to a moment after the node's last start, and has passed
both positions again by the time that the node starts. Refusing such a log is the voters' task.

**Tests.** `replication/tests/cluster/unexplained.rs`.

**Cost.** One small file is replaced every ten seconds while the log grows. After a force, kept data takes space until an
operator deletes it.
