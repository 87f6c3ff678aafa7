# Holds that had once been released refused each other

**Found by** a model that tested the archives.

**How it showed.** Of 16 that were placed again side by side, 10 to 12 failed as late.

**Cause.** The guard against a second copy of a placing compared its date with the last placing of any label, which is all that the log knows.

**Cure.** The log has [a position for each released label](bug-copy-revives-a-hold.md). To let clients renew the date would revive holds behind a gateway that repeats requests.

**Tests.** `test_holds_that_were_once_released_are_placed_again_at_the_same_time`

**Cost.** None.
