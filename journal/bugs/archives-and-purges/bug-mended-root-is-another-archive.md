# An archive with a mended root counted as another

**How it showed.** After a damaged root was deleted, as its error advises, no backup missed a closed matter's folder. Drops after purges waited for the old id for ever.

**Found by** a model that tested the operator's tools.

**Cause.** The new root got a new id.

**Fix.** An archive whose root is lost gets the location's id back, if that has had only one. With several nothing tells which it was: backups then watch the closed matters as in a replacement, and a drop needs `--keep-purged-in-archives`.

**Test.** `test_a_backup_misses_an_only_copy_after_the_root_was_mended` and `test_a_drop_passes_once_a_mended_archive_has_the_purge`.

**Cost.** None.
