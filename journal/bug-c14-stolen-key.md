# C14: a stolen key got false hits VERIFIED, even after a rotation

**How it showed.** A thief ran a node with a stolen key, and handed in its receipt and its backup. `verify` passed them with the list
that was taken after the rotation. The guide said that this can't happen.

**Cause.** The same key seals archives, and `verify` ignored whether a key was retired.

**Fix.** The list now has the snapshot of the last rotation, and the hash chain of each collection that has not changed since.
`verify` refuses a receipt or a seal that a retired key made for a later snapshot. It also refuses a retired key's seal that gives
a collection another chain than the one that it had at that snapshot.

**What can't be fixed.** A thief can claim a snapshot from before the collection's last write, or a collection that is gone. Such an
archive differs from an honest old backup only in its documents, and the verifier has no other source for those: a hash chain
can be followed forwards only with the later writes, which an old backup lacks. Refusing every retired key's seal would end all old
archives. The same holds for a key whose theft nobody has noticed. The verdict therefore says when the seal's key is retired, and
that a new backup settles the matter. The guide says exactly this.

**Test.** `a_retired_key_vouches_only_for_what_it_could_have_signed`.

**Cost.** The list has two new fields. After a forced recovery, a backup of the lost writes may need a list from before the next rotation.
