# B: A resume removes the tags of what another command has imported far ahead

**How it shows.** An import stops. Another command imports some of its later records, and reviewers tag them. The resume writes them again, which removes the tags from the newest snapshot.

That is so beyond its next 1,000 records. Within those it misses an import that changed nothing, one whose attributes have all been changed since, and one from before an earlier resume.

**Found by** a tester of [the cure for resumes](bug-b-resume-replays-a-write.md).

**Cause.** An import replaces any document whose id it has. A resume can't know whether that is still meant.

**What was tried.** The first cure checked the next record, and the second checks the next 1,000. Checking every record would cost two reads for each, and still miss an import that changed nothing.

**Test.** `test_a_resume_keeps_the_tags_of_records_far_ahead_that_another_command_has_imported` was expected to fail. A later cure made it pass.
