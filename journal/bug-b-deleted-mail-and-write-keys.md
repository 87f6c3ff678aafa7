# B: A key that is no admin's added deleted mail again

**How it showed.** With `--set custodian=`, such a key wrote deleted mail again until it met some that was still there.

**Cause.** Only an admin could ask what a collection has had, and others were let through so that they could add a new custodian.

**Fix.** Any key now asks for [the versions](bug-b-mark-between-two-deletions.md) of the ids. One with a filter or scopes is not told of them all, so it is refused by name
unless it gives `--bring-back`. An older node is asked as before, and there every key but an admin's is refused so.

**Tests.** `test_deleted_mail_stays_out_although_none_of_its_file_is_left` and `test_a_key_with_a_filter_brings_back_no_mail_that_was_hidden_and_deleted`.

**Cost.** A key with a filter or scopes needs `--bring-back deleted` even for a new custodian. Telling it instead would show which hidden ids there have been.
