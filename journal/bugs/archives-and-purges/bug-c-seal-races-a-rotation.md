# C: a backup that raced a rotation was sealed by a retired key

**How it showed.** Beside constant rotations and writes, 65 of 3,522 seals were for a snapshot after their key's retirement. `verify` refuses such a backup as if a thief had made it.

**Cause.** The route took its key and then read the cluster state. A rotation and a write could come between, above all while the key was being registered.

**Fix.** It takes another key if the first is retired in the state that it seals.

**Test.** `a_seal_that_races_rotations_is_not_made_by_a_retired_key`. Without the fix it fails only if it meets the race.

**Cost.** None.
