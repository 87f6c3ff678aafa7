# B: A key that is no admin's added deleted mail again

**How it showed.** With `--set custodian=`, such a key wrote deleted mail again until it met some that was still there.

**Cause.** Only an admin could ask what a collection has had, and others were let through so that they could add a new custodian.

**Fix.** Any key now asks for [the versions](bug-b-mark-between-two-deletions.md) of the ids. An older node is asked as before.
A key with a filter or scopes is [not told of them all](bug-b-removed-mail-and-confined-keys.md).

**Test.** `test_deleted_mail_stays_out_although_none_of_its_file_is_left`.

**Cost.** One more request for each 1,000 documents.
