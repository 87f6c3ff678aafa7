# A5: Two old disks rolled the log back in silence

**How it showed.** Two voters on old disks, or on an old and an empty one, went on without acknowledged writes, and used
their numbers again. Running followers stayed ready on the other history.

**Cause.** A recovery allowed for one old disk, gave the last voter 50 ms, and asked no follower. A follower ignored a
leader that was behind it.

**Fix.** A recovery counts every doubtful voter, and stops if any node's marks show more than the best log. A node that was
away objects when it meets the other history. A running hash would only compare two nodes at the same position, so each
leader opens its commands with a random reign instead, which a mark can be checked against long afterwards. A mark that is
written each second would miss the last writes, so voters also note the end of their log after each sync. [What
remains](../../../docs/explanation/safety/voters.md#what-is-not-promised) needs the marks to go back as well.

**Tests.** `voters_know_that_their_disks_have_lost_even_the_very_last_commit`,
`five_voters_wait_for_the_fifth_if_two_may_have_forgotten`, `two_old_disks_recover_from_a_third_that_has_everything`, the
two `a_follower_that_…` in `rollbacks.rs`, four scopes of the model, and the scenario `lost-disks`. The model now needs a
learner to show why an era is reserved, since a second recovery beside a doubtful voter hears from everyone.

A learner that had everything [could still hide two old disks](bug-a-learner-hides-old-disks.md), which was cured too.

Voters that went back whole still served while the only witness was away. [That was cured later](bug-a-absent-witness.md).

**Cost.** Five voters with one dead need force if two restart together, as after a power cut. A start without a running
majority waits up to a second for nodes that are silent. Each sync of the log has one more small write and sync, and each term that
commits anything one more entry.
