# B: A suspended import wiped tags when it woke after its resume

**How it showed.** An import was suspended, and the same command resumed and finished it. Reviewers tagged 200 messages. Then the first process went on, and 60 tags were left.

**Found by** a tester of the clients.

**Cause.** Nothing locked the progress file. Two imports of files with the same name could share one too.

**Fix.** An import holds a lock on `PROGRESS.tideline-lock` from its start to its end, and a second one is refused. The reader of mail folders passes over that
empty file. The lock doesn't stop an earlier release, nor a command that has another progress file. If the file system has no locks, the import says so and goes on.

**Test.** `test_a_second_run_does_not_take_over_from_one_that_is_alive` and `test_the_lock_is_not_taken_for_mail` in `tests/test_import_resumes_safely.py`.

**Cost.** The folder of the progress file must be writable even if there is nothing to add. A killed import leaves the empty file until the next one ends.
