# A: A foreign log without a name was elected beside a node's first mark

**How it showed.** In 2 of the first 500 seeds of the scenario `foreign-disks`, another cluster's log replaced that of the healthy
voters. In one a voter aborted, and in the other a client met the other cluster's idempotency keys. Release 0.3.0 has the same code.

**Cause.** A log without the cluster's name is refused if it goes beyond the mark's last commit. But a node that has fetched the whole
cluster state may write its first mark before it has heard of any commit. Such a mark refused nothing, and yet it spared the node
the comparison with other nodes' logs. The foreign log had the highest terms, so it was its own recovery target, and was never set aside.

**Fix.** Every log that lacks the name is compared with those of the nodes that answer the recovery, whether or not the node has marks.

**Test.** `a_log_without_the_name_is_checked_although_the_mark_names_no_commit`.

**Cost.** Such a log is read once more during its recovery.
