# C14: a stolen key got false hits VERIFIED, even after a rotation

**How it showed.** A thief ran a node with a stolen key, and handed in its receipt and its backup. `verify` passed them with the list
that was taken after the rotation. The guide said that this can't happen.

**Cause.** The same key seals archives, and `verify` ignored whether a key was retired.

**Fix.** The list now has the snapshot of the last rotation, and the hash chain of each collection that has not changed since.
`verify` refuses a receipt or a seal that a retired key made for a later snapshot. It also refuses a retired key's seal that gives
a collection another chain than the one that it had at that snapshot.

That left an invented backup that claimed a snapshot from before the collection's last write, or a collection that is gone. A write
between the rotation and the listing also took the chain out of the list, and a key that came with an archive could forge in the same way.

**The second fix.** The shards know the chain after every write, so the list now has a digest of each, up to the last rotation or the end
of a restored archive (`api/src/known_history.rs`). A retired key's seal must end at one of them, since an invented purge could take a hit away.
It must have the collection's settings, which no chain covers. A retired key's receipt must have the chain of its snapshot, or it could pass
an old answer off as a later one. Where the list has no history, `verify` fails as [undecided](bug-c-honest-backup-after-a-drop.md).

**What can't be cured.** A list from before the rotation shows the stolen key as one in use. A list from 0.3.0 or earlier has nothing by
which to tell an invented old backup from an honest one, and those must go on verifying, so the verdict is then `VERIFIED ONLY IF`, with exit
code 0. The same goes for the list of a cluster that restored an archive without `key_ends`, for which
Such a verdict has since got [an exit code of its own](../../verdict-exit-codes.md), which `a_retired_key_s_forgery_is_left_open_after_the_restore_of_an_archive_without_ends` checks. [A second rotation](bug-c-second-rotation.md) has an entry of its own.

**Tests.** `a_retired_key_vouches_only_for_what_it_could_have_signed`, `a_retired_key_vouches_for_no_invented_backup_that_claims_to_be_old`,
`later_writes_and_rotations_let_a_retired_key_invent_nothing`, `a_key_that_came_with_an_archive_invents_no_older_one` and
`the_list_confirms_every_old_write_of_a_cluster`.

**Cost.** The list has three new fields, grows by about 50 bytes for each old write, and asks every shard. Its digests would confirm a guess at
a whole write. An honest backup that a retired key sealed, of writes that the cluster no longer has, needs a list from when it had them.
