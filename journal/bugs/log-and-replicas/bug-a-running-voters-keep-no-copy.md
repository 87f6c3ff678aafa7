# A: A running voter kept no copy of a log that a foreign one replaced

**How it showed.** Where [a foreign log is still elected](bug-a-earlier-programs-take-a-foreign-log.md), or an operator forces it on, the running voters lost their own logs for good.

**Cause.** Only a recovery set a log aside. Raft trusts whoever wins an election.

**Fix.** A voter without a name copies its files to `log/*.abandoned` before it takes an entry of a later term at an index that it has applied, or a snapshot that remembers none of its nodes' starts.
It does so once in a process, and only if the disk has room. A foreign log whose entries have no later terms than the voter's, and that needs no snapshot, still goes unnoticed.

**Test.** `running_voters_keep_a_copy_of_a_log_that_a_foreign_one_replaces`.

**Cost.** Below version 4, a voter whose own snapshot is from before every node's latest start may keep a copy that nobody needs.
