# B: A late resume skipped a write that never committed

**How it showed.** An import of corrected texts was interrupted, and somebody edited one of its documents. A resume with a key of another filter
said "Imported 100 records", and none was in. The same happened after 24 hours.

**Found by** a tester of the clients.

**Cause.** Without the idempotency key, one document with a new text counted as proof of the whole write.

**Fix.** At least one document must have got its record's text, and all the others must agree with their records. Otherwise the resume is refused.

**Test.** `test_one_changed_document_does_not_pass_for_a_whole_write` in `tests/test_import_resumes_safely.py`.

**Cost.** Such a resume is also refused if the write did commit and one of its texts has been edited since, or if all its records have moved or changed. It fetches each document twice.
