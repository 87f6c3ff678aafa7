# C: a retired key was in use again after its rotation was lost with the log

**How it showed.** A node missed a rotation and kept its key when the log was lost. The cluster restored an archive from after that rotation. The key went on signing, and a thief of it
got a false name and time `VERIFIED` on any answer. The next backup dropped the key's end.

**Cause.** The new log knew nothing of the rotation, and what [the archive said](bug-c-rotations-that-a-list-lacks.md) counted only for keys that were retired here too.

**Fix.** A restore first rotates the keys if its archive says that one in use was retired. In the restored collection that key is confirmed only up to its end in the archive. For snapshots
between that end and the new rotation the verdict is `VERIFIED ONLY IF`, since the new log did have it in use. Without such an archive nothing shows the lost rotation, so the runbook now
lists it among the things to repeat.

**Test.** `a_restore_retires_a_key_again_whose_rotation_was_lost_with_the_log`.

**Cost.** Any archive can claim this and so cause one rotation. Only an admin of all collections can restore, who could rotate anyway.
As after any rotation that follows a forced recovery, a new list refuses the receipts of the lost stretch for collections that are not restored. They need a list from before.
