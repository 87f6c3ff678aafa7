# An unreadable folder was left out in silence

**How it showed.** With one damaged inode, `check-archive` and `restore` left a matter out and exited with 0.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** `Path::is_dir` gives false for any error.

**Fix.** A name whose `stat` fails counts as a folder, and reading it reports the error. So does a link to nowhere. A file whose `stat` fails counts as there and damaged.

**Test.** `test_a_folder_whose_stat_fails_is_named_and_the_others_are_restored`.

**Cost.** A user's own broken link in an archive's root fails a check.
