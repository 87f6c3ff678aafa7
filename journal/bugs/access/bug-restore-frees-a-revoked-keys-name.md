# A restored cluster gave a revoked key's name away

**How it showed.** A new admin key got a name that the restored histories had for a loader.

**Found by** a model that tested access.

**Cause.** A copy had only the hashes of revoked keys.

**Fix.** It has their names, which the restoring cluster reserves.

**Test.** `test_a_revoked_keys_name_stays_taken_after_a_restore`.

**Cost.** A copy of 0.9.0 lacks them.
