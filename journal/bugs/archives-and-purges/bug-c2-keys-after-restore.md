# C2: a restore forgot idempotency keys

**How it showed.** After a drop and a restore, the retry of an archived write took effect again, and wiped a later tag.

**Cause.** A key is hashed with its collection's id, and a restored collection has a new one.

**Fix.** From version 4 on, the state remembers dropped collections for 25 hours. If a seal was signed by this cluster,
the restored collection knows which of them it came from and up to which write, through any number of restores
(`state/src/lineage.rs`). A commit carries its key's hash in each of those too, and such a hash counts only for a write
that the archive holds.

That left out another cluster, which is where a disaster is recovered. So the voters now keep the keys by collection, a
backup reads its collection's into the file `idempotency-keys`, and a restore commits them with `RestoreKeys` before the
writes. The ids with which they were hashed come along, and so does the time at which each ends.

**Tests.** `test_idempotency_keys_outlast_restores_but_only_those_of_restored_writes`,
`test_idempotency_keys_come_with_an_archive_to_another_cluster`,
`test_a_restore_takes_no_damaged_keys_and_none_that_have_ended` and
`test_the_archive_of_another_cluster_inherits_no_keys_of_a_namesake`.

**Cost.** For a day after a restore, a commit with a key is about 50 bytes longer. Each backup reads and writes all of
the last day's keys, 1,024 to a request. The file is not signed, so whoever can change an archive, and can guess a key
and its write, could get that write skipped. Keys that were used before version 4 are in no archive.
