# A: A power loss could hide that a log had lost its end

It was found in the fix of [A7](bug-a7-log-cut-short.md).

**How it showed.** A power loss could hide the loss of the last second.

**Cause.** The file `held` was not synced.

**Fix.** Now it is. A7 gives the cost.

**Test.** `a_power_loss_does_not_hide_that_a_log_has_lost_its_last_commit`.
