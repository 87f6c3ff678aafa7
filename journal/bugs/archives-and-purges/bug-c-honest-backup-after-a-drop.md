# C: an honest backup of a dropped collection was refused as if it were forged

**How it showed.** With a list from after a rotation and a drop, `verify` said that the backup's key "is not a trusted one". If the name had been used
again, or an earlier backup restored, it said that the key vouched for settings or a history "that the cluster doesn't have". Version 0.3.0 verified all three.
The advice was a new backup, which a dropped collection can't have, or a list from when the key was in use, with which a thief's backup passes too.

**Cause.** The [fix for a stolen key](bug-c14-stolen-key.md) made no difference between what the list refutes and what it knows nothing of.

**Fix.** A snapshot that is lost, or that the list doesn't reach, now leaves the matter `undecided`. `verify` says so only after every other check has
passed, and names two ways out: the last list from before the drop, or a restore of a backup that the operator trusts. It still exits with an error, since
a thief's backup looks the same, and the cluster keeps nothing of a dropped collection by which to tell.

**Test.** `an_honest_backup_of_writes_that_are_gone_is_undecided_and_not_called_false`.

**Cost.** Such a backup is read to its end before it is refused. A script that verifies it with a new list fails, where 0.3.0 passed.
