# C: a retired key signed for later snapshots in a cluster that had restored the archive

**How it showed.** A thief put a false name and time on a true answer from after the rotation that retired the key. With the list of another cluster that had restored the archive,
`verify` said `VERIFIED`, up to the archive's end. The hits couldn't be false.

**Cause.** A seal names its cluster's keys without their rotations.

**Fix.** An archive has `key_ends`: for each key, through which snapshot it was in use and by which it was retired. The restored collection keeps them, and the list and later archives pass
them on. `verify` takes them from the list, since a thief can seal the archive again. They have a signature of their own, lie beside the seal, and are sent only to a client that asks.
So older programs read new archives, and no new version is needed: no rule reads the field, and a node that lacks it only confirms less.

**What can't be decided.** An older archive is the same, byte for byte, whether a key that it names was retired before a snapshot or after it, and so is the receipt if a thief made it.
No check can then pass the honest one and refuse the other. The verdict is `VERIFIED ONLY IF`, with exit code 0, since old archives must go on verifying. The key that sealed the archive
was in use, and is verified in full. [A forgotten rotation](bug-c-forgotten-rotation.md) is the same case.

**Tests.** `a_retired_key_gets_no_more_snapshots_to_sign_for_in_a_cluster_that_restores_the_archive`, `a_key_keeps_its_end_from_one_restore_to_the_next_and_back_home`,
`a_thief_who_seals_the_archive_again_gains_no_snapshot` and `an_archive_without_ends_shows_only_its_sealer_to_have_been_in_use`.

**Cost.** About 250 bytes for each key in a manifest, and 150 in the state of a restored collection. Honest receipts get `ONLY IF` if the ends are missing: an older program made, sent or
stored the restore, or somebody took `key_ends` out of the manifest, which nothing notices. So does a receipt from after the archive, and one of an inherited key with a list from 0.4.0.
