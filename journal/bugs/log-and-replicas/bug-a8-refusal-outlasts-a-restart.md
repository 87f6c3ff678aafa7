# A8: A write that was refused for lack of room could take effect after the leader's restart

**How it showed.** A leader with a full disk refused a command as `disk_full`. It restarted and led again, and a copy of the call that the network had
made then went into the log.

**Cause.** The leader [remembered the refusal](bug-a8-refusal-before-the-log.md) only in memory, and a full disk can't store it.

**Fix.** Each process draws a number, which the leader's announcements carry. A commit that goes straight to the leader names that number and its ticket, in
the call `LeadOnce`, and any other process answers that it doesn't lead. So whoever could take a copy also remembers the refusal. The sender reports a
refusal by name only if every try was bound in this way and has been answered, and otherwise says `outcome_unknown`.

A term would not do as the name, since a node on an old disk may lead in one term twice. A commit doesn't wait for the number, so no election delays it.

It needs no new cluster version. The call goes only to a leader that has announced a number, and an earlier program that takes that leader's place drops it.
The ticket travels in the call, so the cure also holds before version 4, and for drops and purges, which now get `disk_full` by name.

**Tests.** In `consensus/tests/cluster/late_copies.rs`: `a_refusal_before_the_log_outlasts_a_restart_of_the_leader`,
`a_drop_that_is_turned_away_before_the_log_never_takes_effect` and `a_refusal_by_a_leader_that_names_no_process_is_an_unknown_outcome`.

**Cost.** Under 100 bytes in each call to commit, and none in the log. The refusal is `outcome_unknown` between an election and its first announcement,
and on a node whose leader, or whose path of announcements, runs an earlier program. A node that itself runs 0.3 has the bug until it is upgraded.
