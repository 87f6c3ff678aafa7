# A secret was stored as a hold's label or a group

**How it showed.** An operator's slip put it into the log, and readers were shown the label.

**Found by** a model that tested the guards.

**Cause.** Only the names of collections and keys were checked for secrets.

**Fix.** Labels and groups get the same check. One that is stored already can still be released or revoked.

**Test.** `test_a_secret_is_stored_as_no_label_and_no_group`.
