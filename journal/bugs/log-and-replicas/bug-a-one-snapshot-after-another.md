# A: A voter got one snapshot after another from a leader with a tight disk

**How it showed.** A snapshot of 8 MiB took four seconds to reach a voter, while the log grew at a quarter of the link's speed. The voter never got an entry.
With an ample disk it caught up. No release had this bug.

**Cause.** [On a tight disk](bug-a-spare-file-gets-writes-refused.md) the leader kept only 1 MiB behind its snapshot, so what followed the one that it had sent was always gone.

**Fix.** While a live member is behind its snapshot, a leader keeps as much of the log as the snapshot is large, up to the usual limit.

**Test.** `a_voter_on_a_slow_link_catches_up_with_a_busy_leader_whose_disk_is_tight`.

**Cost.** Until that member has caught up or died, the journal and the spare file are each longer by that much, which may get writes refused.
