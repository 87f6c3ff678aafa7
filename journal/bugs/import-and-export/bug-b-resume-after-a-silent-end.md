# B: An import that was killed at its very end started afresh

**How it showed.** An import died before it had printed its summary. The same command wrote every record again, and 600 tags were gone.

**Found by** the check of the promises.

**Cause.** The progress file was deleted before the summary was printed.

**Fix.** The summary is printed and flushed first.

**Test.** `test_an_import_that_could_not_say_that_it_has_ended_resumes` in `tests/test_import_resumes_safely.py`.

**Cost.** If the summary can't be written, the progress file stays until the command is run again.
