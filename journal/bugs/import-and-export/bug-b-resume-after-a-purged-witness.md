# B: A purge blocked a resume

**How it showed.** After a purge of one imported document, the resume said that the collection didn't show what the last run wrote.

**Found by** a tester of the clients.

**Cause.** That document was the witness, by which the progress file knows its collection.

**Fix.** If the witness is purged, the last of the 16 latest records that is not stands in for it. If all are purged, the resume is still refused.

**Test.** `test_a_resume_knows_its_collection_after_tags_and_purges` in `tests/test_import_resumes_safely.py`.

**Cost.** A resume holds 16 more records in memory.
