# Each backup warned about notes that it could not delete

**How it showed.** On a store like MinIO that allows no deletion, every backup said that it could not delete some files.

**Found by** a model that listed the known bugs.

**Cause.** The notes of finished uploads and the replaced side files were counted, although they hold no document and nothing can be done about them.

**Fix.** Only files of runs are counted. The notes still stay until a backup may delete them, since an upload needs its note before it is known to end.

**Test.** `test_notes_stay_until_a_backup_may_delete_them`.

**Cost.** None.
