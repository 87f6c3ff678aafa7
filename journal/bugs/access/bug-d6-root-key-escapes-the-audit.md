# D6: the root key could switch the audit log off

**How it showed.** It filled the log's disk with reads, and then released a hold, purged and made an admin key with no line.

**The cause.** The root key was let through whenever its line could not be written, so that it could repair a full node.

**The fix.** There is no exception any more. The newest file has 1 MiB allocated beyond its end, which only the root key's lines may use. Half
of it is only for revoking, dropping and the changes under `/v1/cluster`.

**The test.** `test_nothing_is_answered_or_changed_without_its_lines` in `tests/test_strangers_and_audit.py`, which needs root.
`what_cannot_be_recorded_is_refused_until_there_is_room_again` used to expect the exception, and now expects the refusal.

**The cost.** On a node whose audit disk is broken, or whose room has been used up, the root key can only see the cluster's status.
