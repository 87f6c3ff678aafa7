# A10: A disk that was found after a forced recovery forked the cluster

**How it showed.** A voter got back its disk from before the force, and served the abandoned history.

**Cause.** Its snapshot was labelled with the lineage of its new vote, and Raft never questions a snapshot.

**Fix.** A state has the lineage of its last entry, and is published only if that is the lineage of the vote. A voter with a
snapshot of an earlier lineage than its recovery target keeps its log as `log/*.abandoned` and starts empty.

**Tests.** `a_disk_that_is_found_after_a_forced_recovery_gives_up_its_history`.

**Cost.** A voter that merely missed a forced recovery also fetches the whole log again.
