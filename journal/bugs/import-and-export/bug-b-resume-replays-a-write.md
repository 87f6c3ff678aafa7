# B: A resume wiped tags and brought purged mail back

**How it showed.** A mail import was interrupted with a write that never committed. Another command imported the same mail, reviewers
marked it, and one message was purged. Then the first command was run again. 19 of 20 marks were gone, and the purged message was back.

**Found by** a tester of the clients.

**Cause.** A resume found out whether a write had committed by sending it again. If it had not, it committed then, and never passed the
check for mail that is there or was removed. Other files had a neighbour: a resume wrote the rest over what another command had imported, with no warning.

**Fix.** No write is sent again. Its key is always used up by a write that changes nothing, and the ordinary path writes what is missing.
For other files the resume looks up the records of the writes that never committed, and the next 1,000. It stops if one has got its record's text, attributes or vector since
the interruption. It doesn't look further, so a later record still replaces its document, as in any import, and the resume says so.

At first it looked at only one more record, and only at its text. A tester of the fix lost tags when that one was the mended record, and when the load had only attributes to add.
The tester also saw that a purged record came back with a progress file that lists no writes. That resume now stops at a record whose document has been removed.
It isn't told so by a node of 0.3.0, nor of a purge if its key has a filter or scopes.

**Test.** `test_a_resume_sends_no_mail_that_was_imported_or_purged_meanwhile` and `test_a_resume_stops_at_records_that_were_imported_meanwhile`
in `tests/test_import_resumes_safely.py`, with `test_a_resume_sees_another_import_beyond_the_mended_record` and
`test_a_progress_file_that_lists_no_writes_brings_no_purged_record_back`. `test_killed_with_writes_unanswered_it_resumes_and_writes_each_once` required that a write was sent again, which was the cause.
It now requires that a key was found to be in use, and as before that there are just 20 writes.

**Cost.** A resume fetches up to four batches of documents and 1,000 more, and adds up to four writes that change nothing. It also stops if a reviewer has given one of them just what its record would.
A progress file of `bcd56c1` without any acknowledgment is also refused if one of its next documents was deleted before that import began. The error says how to go on.
