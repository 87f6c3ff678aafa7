# C: a retired key signs for later snapshots if the list doesn't know its rotation (open)

**How it shows.** A thief puts a false name and time on a true answer from after the rotation that retired the key. The list of another cluster that has restored the archive
passes it, up to the archive's end. So does the cluster's own, up to a later rotation, if 0.3.0 or earlier forgot the first. The hits can't be false.

**Cause.** A seal names its cluster's keys without their rotations, and older programs [kept only the last one](bug-c-second-rotation.md).

**Not fixed, and no cure was built.** The seal and the restored collection would have to carry each key's end, which changes the signed format. It could not help archives that exist,
or rotations that are forgotten.

**Test.** `a_retired_key_gets_no_more_snapshots_to_sign_for_in_a_cluster_that_restores_the_archive` is expected to fail. It stages the restore; the forgotten rotation has no test.
