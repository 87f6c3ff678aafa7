# A killed backup's upload brought purged text back

**How it showed.** A backup to S3 was killed during an upload. A purge and another backup followed, and only then did the store finish the upload. The text stayed until a third backup.

**Found by** a model that read the journal. It was staged with a relay that holds the request back.

**Cause.** The second backup could neither see nor cancel the upload. That was taken for a proof that no fix exists, but it holds only for an upload without a condition.

**Fix.** A run's file is first made empty, with `If-None-Match`, and then filled with `If-Match`. The next backup sees the empty file and deletes it like any leftover, so the late upload fails its condition.
If it is the first request that comes late, the content was never sent.

That does nothing on a store that rejects or ignores conditions. And a model that tested it found that MinIO of 2025-01-20 lets a missing file meet `If-Match`. A file of one byte in place of the empty one was tried there.
It didn't keep out the first try of an upload whose repeat had succeeded, and each backup took it for a replaced file and warned of old versions.

So each process first tries an empty put with `If-Match` on a new name. Unless that fails its condition, every run's file is the one part of a multipart upload (`archive/src/multipart.rs`).
Its id is noted in the archive before any content is sent, and the next backup aborts it. A store takes no request for an upload that is completed or aborted.
An upload that could not be aborted at first kept all later files from being erased. A backup now deletes what it can, and then fails.

**Test.** `test_an_upload_that_a_store_shows_late_brings_no_purged_content_back`, `test_late_repeats_of_a_backups_puts_leave_its_archive_whole`, and `tests/test_late_uploads.py`.
The killed backup, the late first try, lost answers and Object Lock were also run against that MinIO.

**Cost.** One more request for each file of a run, and a small old version of each in a bucket with versions. A multipart upload takes five requests, and the permission to abort it.
Where deletions are refused, its note stays. A store with neither conditions nor multipart uploads gets a plain upload, which nothing can cancel.
