# Closing a matter ended the warnings of an undone purge

**How it showed.** The purged text stayed in the archive, and no command said so.

**Found by** a second model that tested the operator's tools.

**Cause.** Only the backup of an open collection asked.

**Fix.** `close` asks, and so does each backup, of those closed collections whose names have had a drop.

**Test.** `test_backups_go_on_naming_an_undone_purge_after_a_closing`.

In its rerun, the script that first showed it drops the matter with `--keep-purged-in-archives`.
