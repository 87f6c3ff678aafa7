# F: A revoked key was told to come back when the disk has room

**How it showed.** In the check of the promises, three keys that had been revoked milliseconds before got `disk_full` from a node whose
disk was full. They were given nothing and changed nothing, but that error invites a retry.

**Cause.** The fix of D7 withholds every answer that has no line in the audit log. The node still knew the key when the request came,
found out that it was revoked, and then withheld the `unauthorized` too.

**Fix.** That one answer is sent without its line, as it is to any other stranger.

**Test.** `test_a_revoked_key_is_told_so_although_the_audit_log_is_full`.

**Cost.** None.
