# G: A restarted Raft had a snapshot ahead of its state machine

**How it showed.** Seed 102001077 of `shortages` stopped in openraft's validation: the snapshot was at entry 176, and the state machine at 160.

**Cause.** openraft saves a snapshot in a task that outlives `shutdown`. Here that task was waiting for a file descriptor while the voter recovered and started Raft again.
A start reads the snapshot twice, once to restore the state machine and once for its metadata. Restoring waited for the lock that the old task held, so the newer
snapshot always arrived between the two.

A release build doesn't validate. By our reading of openraft, it would hold back every apply until the state machine reached the snapshot, which it never would.
That voter would go on voting and storing entries, but as the leader it could answer nothing, until a restart. No entry would be lost.

**Fix.** A state machine and its clones own a lock on the store's snapshot. The next one waits for it, and so does the quarantine of a log, after which the old task could
otherwise have put the abandoned snapshot back.

**Test.** `raft_goes_on_applying_if_it_starts_again_while_its_last_snapshot_is_being_saved`.
