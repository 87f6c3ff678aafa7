# B: A reviewer's tag blocked a resume

**How it showed.** A resume with a key such as "not privileged" was refused once any document had been marked. So was any resume whose witness had been tagged
between two writes that committed out of order. The advice was to delete the progress file, which removes tags.

**Found by** a tester of the fixes to the import.

**Cause.** The resume read documents at an old snapshot, which the mark closes to such a key. And it compared the witness at the highest snapshot, not at that of its own write.

**Fix.** If the snapshot is closed, the witness is compared as it is now. If it is hidden or has changed, the resume advises a key that sees everything. One of the next records
then stops the resume only if its document has the record's text, and has either all its attributes or a version that is newer than the interruption. The progress file also saves the witness's own snapshot.

**Test.** `test_a_key_with_a_filter_resumes_after_a_document_was_hidden_from_it` and `test_a_resume_goes_on_if_its_witness_was_tagged_before_a_slower_write` in `tests/test_import_resumes_safely.py`.

**Cost.** With a closed snapshot, one document alone identifies the collection. The file has a new field, which earlier releases ignore.
