# B: A resume took the next custodian's mail for the same, if no acknowledgment had been saved

**How it showed.** An import of mail was killed after its first write had committed. Another mailbox was unpacked to the same path, and the same command was run. It reported 20 documents, and added 10.

**Found by** a tester of [the cures for resumes](bug-b-resume-replays-a-write.md). 0.5.0 has the bug too.

**Cause.** A resume compares a digest of the acknowledged records, and there were none.

**Fix.** It then requires that every id of the committed writes is still among the first records.

**Test.** `test_a_resume_without_any_acknowledgment_does_not_take_other_mail_for_the_same`.

**Cost.** Such a resume is refused if mail was taken out of its first batches. So is the third run of one with over 3,000 documents, if both earlier runs lacked their first batch. The error says how to go on.
