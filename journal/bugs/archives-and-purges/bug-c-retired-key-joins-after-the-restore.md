# C: a retired key was in use again if its node joined after the restore

**How it showed.** A node missed a rotation, and the log was lost. The new cluster restored an archive from after that rotation, and only then did the node bring its old key.
The key signed again, and a thief of it got a false name `VERIFIED`.

**Cause.** [A restore rotates the keys](bug-c-rotation-lost-with-the-log.md) only if the retired one is registered already. Nothing looked at the archive's ends when a key was registered later.

**Fix.** A node makes a new key if its saved one is not registered, and the archive of a restored collection says that it was retired.

**Test.** `a_key_that_a_restored_archive_has_retired_is_not_taken_into_use` fails without the fix.

**Cost.** None. A node that runs an earlier program doesn't do this, and a registration that is already on its way when the restore begins is not stopped.
