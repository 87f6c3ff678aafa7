# A: A force excused later roll calls, although the log that it had accepted was gone

**How it showed.** Two voters restarted while the only other node was away, one of them on an old copy. Both were forced, which lost nothing, since the other had the whole log. Before
the first had caught up, the other went back whole too. The cluster then served without 60 acknowledged changes, and nobody had forced that.

**Cause.** After a forced recovery, every later one of that process skipped the roll call, however far it lowered the target.

**Fix.** It skips the roll call only if the log of some voter that answers still reaches the earlier target.

**Test.** `a_force_excuses_no_roll_call_once_the_log_that_it_accepted_has_gone_back`.

**Cost.** If the only voter with the accepted log loses it before the others have caught up, the absent nodes must be started, or the voters forced again.
