# B: `--rejects` truncated any file

**How it showed.** It emptied its file even with `--check`, and even if that was an input.

**Cause.** The file was opened for truncation with no look at it.

**Fix.** The path may not be an input, lie in one, or hold anything but an earlier list. A check leaves a list that has
records alone, and prints its findings.

**Test.** `test_the_list_of_rejects_destroys_no_other_file` and `test_a_check_keeps_the_list_of_rejects` in
`tests/test_import_loses_nothing.py`.

**Cost.** None.
