# B: Removed mail came back if none of it was left

**How it showed.** Even an admin's import added deleted mail again if the collection had no other mail, or if it gave neither `--repeat` nor a custodian.

**Cause.** An import that could meet no stored mail didn't look for removed mail either.

**Fix.** Every import of mail does.

**Test.** `test_deleted_mail_stays_out_although_none_of_its_file_is_left`.

**Cost.** A first import makes one more request for each 1,000 documents.
