# C: a second rotation let a stolen key sign for more snapshots

**How it showed.** A thief put a false name and time on a true answer from after the rotation that retired the key. The list of that time refused
the receipt, but one from after the next rotation passed it. The hits couldn't be false.

**Cause.** The state kept only the last rotation, and took it for the end of every retired key.

**Fix.** `RotateSigners` now also keeps the rotation before it, and the list gives each key the first one after its registration, as `retired_at`. That needs no
new version. No rule reads the field, and a node whose snapshot an older program wrote only knows fewer rotations, which makes the bound later and never
too early. Nothing is recorded below version 4, so that the logs of those versions replay to the very states that they had.
A key keeps the old bound if it also came with an archive whose numbers were ahead of the log, since it may have signed in a cluster that was lost.

**Tests.** `a_second_rotation_gives_a_retired_key_no_more_snapshots_to_sign_for` and `each_key_keeps_its_own_snapshots_through_rotations_and_a_restore_in_place`.

**Cost.** A number for each rotation in the state, and one for each key in the list. Nodes may differ in the former.

**What it didn't reach.** Rotations that an older program has forgotten. And a seal names its cluster's keys without their rotations, so another cluster that restores
the archive trusted each of them up to the archive's end. The list of the cluster that retired the key refuses such a receipt.
Both have since been dealt with: see [forgotten rotations](bug-c-forgotten-rotation.md) and [the ends in an archive](bug-c-rotations-that-a-list-lacks.md).
