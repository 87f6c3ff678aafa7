# C: an honest backup of a dropped collection was refused as if it were forged

**How it showed.** With a list from after a rotation and a drop, `verify` said that the backup's key "is not a trusted one". If the name had been used
again, or an earlier backup restored, it said that the key vouched for settings or a history "that the cluster doesn't have". Version 0.3.0 verified all three.
The advice was a new backup, which a dropped collection can't have, or a list from when the key was in use, with which a thief's backup passes too.

**Cause.** The [fix for a stolen key](bug-c14-stolen-key.md) made no difference between what the list refutes and what it knows nothing of.

**Fix.** At first, a snapshot that the list doesn't reach only left the matter `undecided`. That still failed, since a thief's backup looks the same, and the cluster kept nothing of a dropped collection.
From cluster version 6 on, a drop leaves the collection's seals, last write, settings and masking key in the cluster state (`state/src/seals.rs`). The list has a history for each such drop,
after those of the live collections, and `verify` accepts a backup that any history of its name confirms.

Keeping the seals of restored collections too was tried, and undone. A model that tested it restored a forgery by mistake, backed it up and dropped it, and every later list confirmed it.
The log can't tell that from an honest restore, so such a drop leaves nothing, and the backups since its restore stay `undecided`.

**Test.** `an_honest_backup_of_writes_that_are_gone_verifies_and_a_forged_one_does_not`.

**Cost.** Up to a few megabytes of cluster state, and the names of a dropped collection's attributes stay in it. A backup is still `undecided` if its drop came under an earlier version,
if it is not among its collection's last 4,096, or once later drops have left about 60,000 seals. The list from before the drop decides those.

**One restore can be told from a forgery.** If the archive ends with the very write, chain, settings and secret that an earlier drop in this cluster has left, and claims no later snapshot, it is honest. From version 7 on such a collection's drop keeps its seals too.
An earlier backup needs more care: a thief could reseal it with a later `through`, and so deny the writes in between. From version 8 on its drop keeps its seals too, if the earlier drop has left that very
write among its own, and counts the snapshots between that write and `through` as lost (`test_a_backup_of_a_restored_collection_verifies_after_its_drop`). Another cluster's archive still can't be told from a forgery.
