# B: a write key was refused its resume of new mail

It was found in the fix that [keeps removed mail out](bug-b-repeat-brings-mail-back.md).

**How it showed.** That rule refused a write key its resume of new mail, in a collection that had ever had a purge.

**Fix.** Such a resume is now as new as its first run.

**Test.** `test_a_key_that_only_writes_can_resume_new_mail_after_a_purge`.
