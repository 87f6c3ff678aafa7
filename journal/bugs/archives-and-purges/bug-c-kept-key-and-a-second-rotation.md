# C: a key that had outlived its log gained from every later rotation

It was found in the fix for [a key that outlived its log](bug-c-key-that-outlived-its-log.md).

**How it showed.** A cluster kept a key when it lost its log, restored its archive and rotated twice. The key then got a false name and time `VERIFIED` on an answer from between the rotations.

**Cause.** Such a key ended at the last rotation, as all did before [the fix for a second rotation](bug-c-second-rotation.md).

**Fix.** It ends at its own rotation, and has [a separate end in the lost log](bug-c-archive-revives-a-key.md).

**Test.** `a_key_that_outlived_its_log_gains_nothing_from_a_second_rotation`.

**Cost.** None.
