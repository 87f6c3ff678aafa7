# A purge that raced with a hold on one scope was called an overload

**How it showed.** In a recorded run with no fault, six purges got `overloaded`. Each had been sent just before a hold on one matter.

**Cause.** The purge had seen no hold, so it was sent with no check. The log rightly refuses such a purge once there is a hold, and all four rounds were sent alike.

**Fix.** After that refusal the purge is sent again with the check, and then succeeds or is a `conflict`.

**Test.** `test_a_purge_that_races_with_a_hold_on_another_matter_succeeds`, which fails without the fix.

**Cost.** None.
