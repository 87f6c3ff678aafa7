# C: an honest receipt from a lost log was refused after a second restore

**How it showed.** A cluster kept a key when it lost its log, rotated, and restored an archive without `key_ends`. An honest receipt of that key passed. After a restore from the cluster's
own new backup, `verify` said that the key "was retired".

**Cause.** The new archive said that the key was in use through the rotation, and had no known end. Only a later snapshot than that counted as a sign of [a lost log](bug-c-key-that-outlived-its-log.md).

**Fix.** An archive that reaches the key's rotation and doesn't give it as the key's end is taken for one from a lost log.

**Test.** `a_second_restore_refuses_no_receipt_from_a_lost_log_whose_archive_has_no_ends`.

**Cost.** In that collection, a forgery on the old archive's snapshots goes on getting `VERIFIED ONLY IF`, as the honest receipt does.
