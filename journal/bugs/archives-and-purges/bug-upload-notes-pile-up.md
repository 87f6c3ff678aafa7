# Notes of uploads pile up where nothing may be deleted

**How it shows.** On MinIO, with credentials that can't delete, each file of a run leaves a small `.upload` note. Every backup tries to delete them all again, and says that it could not.

**Found by** a model that tested the archives. It was staged again with a relay that behaves like that store.

**Cause.** [On such a store](bug-late-upload-brings-purged-text-back.md) an upload's id must be saved before any content is sent, or a killed backup could bring purged text back.

**It is a limit.** No code was written. These cures were weighed:

| cure | why not |
|---|---|
| No note where deletions are refused | Nothing could cancel that upload, even after the credentials were widened for a purge. |
| A few notes that are overwritten, or a note under the file's own name | These stores' conditions can't be relied on. A late repeat would replace a newer id, or the file's documents. |
| Ask the store for its open uploads | It could work. The library has no such call, and every user's credentials would need another permission. |

**Test.** `test_notes_stay_until_a_backup_may_delete_them`.
