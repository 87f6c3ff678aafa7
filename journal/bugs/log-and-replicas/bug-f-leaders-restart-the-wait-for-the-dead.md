# F: Each new leader began the wait for a dead node again

**How it showed.** One node was killed in a busy cluster, whose leader then changed over 20 times in 420 s. No move was planned, so the node's shards stayed one replica short.

**Found by** the check of the promises (P80).

**Cause.** A new leader kept its predecessor's verdict `Silent`, but not how long it had stood. It counted the five minutes from its own election.

**Fix.** Each node adds up the time for which the announcements have listed a node as missing (`Absences` in `consensus/src/liveness.rs`), and goes on from there if it comes to lead. No message or format changes.
These rules protect a node that is alive:

- One announcement that doesn't list it ends its count.
- All counts start again after a gap of over 3 s between one leader's announcements, as before, or of over 8 s between two leaders'. No gap of over 3 s is counted.
- A new leader uses the count only after it has itself listened for 4 s, and never counts back beyond a sign of life that it has had.

**What it doesn't do.** The wait still starts again after such gaps, and under a leader that has just restarted or runs 0.5.0. Leaders that last under 4 s judge no node.

**Test.** `a_dead_voter_is_replaced_although_no_leader_lasts_for_the_whole_wait` fails without the fix. `an_absence_outlasts_elections_but_no_pause_outage_or_sign_of_life` guards it.

**Cost.** A node that is down for over five minutes now has its replicas moved even if the leader changed meanwhile, as in a slow rolling restart.
