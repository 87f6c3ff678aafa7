# A follower forgot the key of a load that wrote nothing

**How it showed.** After a promotion, that load's resend overwrote a later write.

**Found by** a model that tested the operator's tools.

**Cause.** Such a key has the number of the write before it. The follower had that write, and skipped all keys up to it. The log also ignored the keys of a backup that brought no change.

**Fix.** Keys with the follower's last number are sent again, and a follower takes keys at any time.

**Test.** `test_every_path_ends_with_what_the_first_site_had`.
