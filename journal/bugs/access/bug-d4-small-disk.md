# D4: the audit log still filled a small disk that held the Raft log

**How it showed.** On a disk of 8 MiB with the node's data, a read key's lines took the last byte.

**Cause.** A disk of 128 MiB or less takes no documents, so it was taken to be the audit log's own. But a voter needs no documents.

**Fix.** If the data or the marks are on the same device, the log leaves three quarters of such a disk free.

**Test.** `test_the_audit_log_leaves_room_for_the_raft_log_on_a_small_disk`, which needs root.

**Cost.** Such a node refuses requests once a quarter of its disk is used. Two devices that draw on one pool, as subvolumes do, count as separate.
