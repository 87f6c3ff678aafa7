# D4: the audit log filled the disk to the last byte

**How it showed.** A read key filled every disk with lines. The root key could then neither revoke nor drop, and restarted nodes never got ready.

**The cause.** The log had no bound, and ignored the reserve that is kept for the Raft log.

**The fix.** It stops with 96 MiB free, and requests are then refused. No line is deleted. The root key has [room of its own](bug-d6-root-key-escapes-the-audit.md).
The metric is `tideline_audit_room_bytes`, and the alert `TidelineAuditFilling`.

**The test.** `test_the_audit_log_leaves_room_to_revoke_and_drop` in `tests/test_strangers_and_audit.py`, which needs root.

**The cost.** A node refuses requests 96 MiB sooner. On a disk that is full of documents, the log can take 32 of the 64 MiB that checkpoints may use.
