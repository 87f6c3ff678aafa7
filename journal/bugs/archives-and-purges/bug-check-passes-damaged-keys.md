# `check-archive` passed damaged keys and grants

**How it showed.** `restore --with-access` then restored nothing.

**Found by** a second model that tested the operator's tools.

**Cause.** It read only the collections' folders.

**Fix.** It checks that record too. A checksum in its plain first line covers an encrypted one.

**Test.** `test_a_check_names_damaged_keys_and_grants`.

The script that first showed it cut the file `.access` short. Its rerun cuts the newest record of that name instead.
