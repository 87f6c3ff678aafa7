# D: archives had the mode of the umask

**How it showed.** Every user of the machine could read an archive, though not the data folder.

**Cause.** The library that wrote the files has no setting for their mode.

**Fix.** New folders get the mode 700, and new files 600.

**Test.** `test_only_its_owner_can_read_an_archive`.

**Cost.** Whoever shares an archive through its mode must now open it up after each backup. Older files keep their
modes.
