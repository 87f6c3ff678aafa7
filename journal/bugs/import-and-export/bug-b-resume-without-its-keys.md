# B: a resume from an older progress file, or with another key, wrote records again

It was found in the fix of [B1](bug-b1-resume-wipes-tags.md).

**How it showed.** An older progress file and a key with another filter led to repeats.

**Fix.** Both now go by the documents.

**Test.** `test_a_resume_from_an_older_versions_progress_file_keeps_tags` and
`test_a_resume_with_a_key_that_has_another_filter_keeps_tags`.
