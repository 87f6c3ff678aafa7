# A: Documents that only the replicas still had could not be got out

**How it showed.** After a single node's log had lost its end, all voters' logs had gone back, or the only voter's machine was
replaced, the nodes kept the acknowledged documents. No command read them, so for a user they were lost.

**Cause.** Every way to read a replica began with the cluster state.

**Fix.** `tideline salvage` reads data folders offline, and writes files for `import` (`replication/src/salvage`).
[The runbook](../../../docs/guides/runbook.md#salvaging-documents) has the steps. For each shard it takes the checkpoint that has got
furthest, or after a force the one of the lost history. Files of parts also hold writes that are long saved, and replaying those could
bring an old version back, so a part is matched to the checkpoint's writes by the digest of its changes. The rest are applied in
the order of the files, and reported. A purge in any folder keeps its id's content out, unless the content is shown to be later.

Garbage collection used to copy parts in the order of their hashes, which put a patch before its document after any purge or drop.
It now keeps their order within a file.

**What it can't know.** Whether a part was committed, and its true order: writes may race, and a part that is moved out of an old file
lands behind newer ones. The same goes for the files of earlier programs. Each such id is listed with its saved version and all its changes.
Names, metrics, holds and drops were only in the log.

**Tests.** `tests/test_salvage.py` takes the runbook's steps on processes for the three cases. `replication/tests/cluster/salvage.rs`
has stale disks, repeats, purges, two histories and damage. `parts_keep_their_order_when_a_drop_has_them_moved` fails with the old order.

**Cost.** One more command. A running node only sorts the parts that it moves.
