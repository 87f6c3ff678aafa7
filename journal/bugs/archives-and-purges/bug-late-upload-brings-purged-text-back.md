# A killed backup's upload brought purged text back

**How it showed.** A backup to S3 was killed during an upload. A purge and another backup followed, and only then did the store finish the upload. The text stayed until a third backup.

**Found by** a model that read the journal. It was staged with a relay that holds the request back.

**Cause.** The second backup could neither see nor cancel the upload. That was taken for a proof that no fix exists, but it holds only for an upload without a condition.

**Fix.** A run's file is first made empty, with `If-None-Match`, and then filled with `If-Match`. The next backup sees the empty file and deletes it like any leftover, so the late upload fails its condition.
If it is the first request that comes late, the content was never sent. Aborting a multipart upload would do the same, but needs five requests for each file and one more permission.

A model that tested this found that MinIO of 2025-01-20 lets a missing file meet `If-Match`. So the backup follows its deletion with a put of one byte on the same condition. A store that takes it keeps that file for a day.

**Test.** `test_a_late_upload_is_kept_out_of_a_store_where_a_missing_file_meets_every_condition`, `test_an_upload_that_a_store_shows_late_brings_no_purged_content_back`, and `test_late_repeats_of_a_backups_puts_leave_its_archive_whole` for the first condition.

**Cost.** One more request for each file of a run, and an empty old version of each in a bucket with versions. A store without conditional writes gets a plain upload, and keeps the bug.
So does MinIO if an upload's repeat has succeeded and its first try comes late, since a full file is deleted without a blocker. Both have tests in `tests/test_archive_known_issues.py`.
