# `check-archive` called a sound archive damaged

**How it showed.** A backup ended during the check, which then said that files were "missing or damaged". `verify` and `restore` failed in the same way. A store that refused a request, and a wrong key, also gave "not sound".

**Found by** a model that tested the archives.

**Cause.** A backup deletes the files that it replaces, and the readers kept the manifest with which they had begun.

**Fix.** After any failure each reader reads the manifest again, and goes on with the new one if there is one (`Reader::successor`). A check keeps what it has found sound, so that it ends however often backups run. A file that can't be fetched or decrypted makes the collection `not checked`.

**Test.** `test_a_backup_that_replaces_files_fails_no_reader` and `test_a_file_that_can_not_be_fetched_is_not_called_damaged`.

**Cost.** `verify` begins anew if a backup has erased from a file that it needs. A reader gives up after 64 such backups.
