# A tracked change of over 500 bytes lost its phrase

**Found by** a model that tested the clients.

**How it showed.** A phrase across a long struck passage was not found.

**Cause.** A cure for hidden text that is far from a changed word showed struck and inserted text there too.

**Fix.** Only hidden and raised text is shown there.

**Test.** `test_a_long_tracked_change_is_whole_in_each_reading`.

**Cost.** None.
