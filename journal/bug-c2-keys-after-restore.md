# C2: a restore forgot idempotency keys

**How it showed.** After a drop and a restore, the retry of an archived write took effect again, and wiped a later tag.

**Cause.** A key is hashed with its collection's id, and a restored collection has a new one.

**Fix.** From version 4 on, the state remembers dropped collections for 25 hours. If a seal was signed by this cluster,
the restored collection knows which of them it came from and up to which write, through any number of restores
(`state/src/lineage.rs`). A commit carries its key's hash in each of those too, and such a hash counts only for a write
that the archive holds.

**Test.** `test_idempotency_keys_outlast_restores_but_only_those_of_restored_writes`.

**Cost.** For a day after a restore, a commit with a key is about 25 bytes longer. An archive holds no keys, so another
cluster still can't know them.
