# Holds that had once been released refused each other

**Found by** a model that tested the archives.

**How it showed.** Of 16 that were placed again side by side, 10 to 12 failed as late.

**Cause.** The guard against a second copy of a placing compared its date with the last placing of any label, which is all that the log knows.

**Cure.** The guard applies only where that placing can't be another label's. Elsewhere a second copy revives a released hold, as in 0.9.0, which is the lesser harm and a known issue. The whole cure is a position for each released label in the log. To let clients renew the date would revive holds behind a gateway that repeats requests.

**Tests.** `test_holds_that_were_once_released_are_placed_again_at_the_same_time`

**Cost.** A pass over the collection's labels.
