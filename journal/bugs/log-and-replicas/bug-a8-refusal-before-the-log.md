# A8: A command that was refused before the log could still take effect

It was found in the fix of [A8](bug-a8-refusal-is-final.md).

**How it showed.** A leader that lacked disk or memory, or whose voters lagged, refused a command. A copy of the call that the network had made could then take effect.

**Cause.** Such a refusal is given before the log, so no ticket was recorded.

**Fix.** The leader remembers which tickets it let in and which it turned away. Once a copy has been turned away none is let in, and once a copy has been let in
a refusal is `outcome_unknown`.

**Test.** `a_refusal_before_the_log_is_final`.

That memory ends with the leader's process, which left [a gap](bug-a8-refusal-outlasts-a-restart.md) in release 0.3.
