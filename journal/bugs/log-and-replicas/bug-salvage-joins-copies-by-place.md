# A salvage withheld a document that was purged, written again and patched

**How it showed.** After a forced recovery, in seed 180075192 of `lost-log`, a salvage listed an id as `purged` although it had been written again after its only purge.

**Found by** the simulation. It was a known issue of 0.7.0, with its cause unknown.

**Cause.** Not every node had erased the patch, as was thought. One had, because it kept the part without its note. The salvage should have filled that in from another disk, but it compared
the copies place by place. A part stores its patches after its other changes, and an erased patch is no longer a patch, so the erased copy had another order.

**Fix.** The copies are joined by the digests of their changes.

**Test.** `a_patch_that_one_node_has_erased_for_lack_of_its_note_is_salvaged_from_the_others` stages it without a seed.

**Cost.** None.
