# B: a resume forgot the mail that had been set aside

It was found in the fix of [B2](bug-b2-custodians-merged.md).

**How it showed.** A resume forgot the mail that had been set aside.

**Fix.** The list of bad records is begun anew, so the resume looks for that mail again.

**Test.** `test_a_resume_lists_the_mail_that_the_first_run_set_aside`.
