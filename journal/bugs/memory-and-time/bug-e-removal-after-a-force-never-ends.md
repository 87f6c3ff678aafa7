# E: After a force that lost a change of voters, no removal ended

**How it showed.** Each `cluster remove` took 20 s and failed as `outcome_unknown`, until the voters changed or the leader restarted. No release had this.

**Found by** a tester of [the cure that caused it](../log-and-replicas/bug-f-restart-right-after-a-removal.md).

**Cause.** The removal waited until the leader knew no later change of members than it had announced. The leader's marks still named the one that the force had given up.

**Fix.** A change from before the last force doesn't count, provided that the leader's log has no member which wasn't announced.

**Test.** `a_removal_can_end_after_a_force_that_lost_a_change_of_members`.

**Cost.** None.
