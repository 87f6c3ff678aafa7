# A snapshot that a force had lost showed other documents after a restore

**How it showed.** A search at a lost snapshot was refused after the force, but answered after a backup, a drop and a restore.

**Found by** a model that tested the fixes of forced recoveries.

**Cause.** A restored collection accepts each number of its archive that the seal doesn't list as `lost`, and the seal left out those that a force had given up.

**Fix.** `origin_for` lists them too.

**Test.** `test_a_snapshot_that_a_force_has_lost_stays_refused_after_a_restore`.

**Cost.** A seal has one more range for each force. After a restore the refusal is `snapshot_purged`, and not `conflict`.
