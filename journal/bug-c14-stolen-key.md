# C14: a stolen key got false hits VERIFIED, even after a rotation

**How it showed.** A thief ran a node with a stolen key, and handed in its receipt and its backup. `verify` passed them with the list
that was taken after the rotation. The guide said that this can't happen.

**Cause.** The same key seals archives, and `verify` ignored whether a key was retired.

**Fix.** The list now has the snapshot of the last rotation, and the hash chain of each collection that has not changed since.
`verify` refuses a receipt or a seal that a retired key made for a later snapshot. It also refuses a retired key's seal that gives
a collection another chain than the one that it had at that snapshot.

**What is left.** A thief can claim a snapshot from before the collection's last write, or a collection that is gone or never was.
Such an archive differs from an honest old backup only in its documents, and the list can't tell them apart: a hash chain can be
followed forwards only with the later writes, which an old backup lacks. Refusing every retired key's seal would end all old archives.
The verdict therefore says when the seal's key is retired, and that a new backup settles the matter.

No cure is possible for a collection that has been dropped, or for a theft that nobody has noticed. For a collection that still
exists one is possible, and has not been built: the cluster knows its chain at every snapshot, so `verify` could ask it, or the list
could hold a chain for every write. Also, the list knows only the last rotation, so a later one widens what an earlier key may claim.

**Test.** `a_retired_key_vouches_only_for_what_it_could_have_signed`. For what is left, and expected to fail:
`a_retired_key_vouches_for_no_invented_backup_that_claims_to_be_old`.

**Cost.** The list has two new fields. After a forced recovery, a backup of the lost writes may need a list from before the next rotation.
