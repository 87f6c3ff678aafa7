# A: Voters helped an earlier program to elect a foreign log, and a node ignored that its marks didn't fit

**How it showed.** Below version 4, another cluster's `data` replaced the log in three ways.

- Its node ran an earlier program. Voters of this one granted its fence and elected it, even if they had kept running.
- The other voters ran an earlier program and had restarted. They fenced themselves beyond the foreign era, after which the log seemed to fit.
- The foreign cluster had a single voter. Its node went on alone while the others were down.

**Found by** reading the fix for [a foreign disk before the name](bug-a-a-foreign-disk-before-the-name.md). That also suspected a cluster that grew from one voter, but none does so below version 4.

**Cause.** A node compared logs only in its own recovery, and answered anyone else's. And it compared its log with its marks only by the cluster's name.

**Fix.** Both parts apply only without a name.

- Before a node reserves an era or grants a fence for an earlier program, it surveys the voters itself (`must_hold_back`). It gives no answer if its own log or an earlier program's doesn't fit the others.
  Nor does it while an earlier program's log is ahead of those of a running majority. In an honest cluster their next leader soon ends that.
- A log that has gone past the commit in the node's marks must hold it. A lone voter's marks must have recorded all but its last change of members, as every program does (`belies_marks`).
  Otherwise the node waits if its log is the best, and sets it aside if not. A lone voter without marks waits for most of its seeds.

[What is left](bug-a-earlier-programs-take-a-foreign-log.md) has a file of its own.

**Tests.** `test_upgraded_voters_take_no_foreign_log_from_a_node_of_the_previous_version`, with the real earlier program, and these of `consensus/tests/cluster/nameless.rs`:

- `voters_take_no_foreign_log_of_a_later_era_from_an_earlier_program` and `a_running_majority_takes_no_foreign_log_from_an_earlier_program`.
- `a_foreign_log_of_a_later_era_is_kept_from_restarted_voters_of_an_earlier_program` and `its_node_s_own_marks_keep_a_foreign_log_from_restarted_voters_of_an_earlier_program`.
- `the_disk_of_a_cluster_that_shrank_to_one_voter_goes_not_on_alone` and `a_lone_voter_refuses_a_log_that_lacks_the_commit_in_its_marks`.
- For honest clusters, `a_voter_of_an_earlier_program_whose_log_is_ahead_rejoins`, `two_old_disks_recover_from_a_voter_of_an_earlier_program` and `the_last_voter_goes_on_alone_right_after_the_others_have_left`.

**Cost.** No new message or format, and nothing at version 4. Below it:

- The last two steps of a recovery take a round trip more, and a second more if an earlier program asks while a voter is down.
- A leader of an earlier program that restarts at once waits until the others have elected another, or for ten seconds if they can't.
- If all voters but one have old disks from an earlier era, and no marks of the later one, a restarted earlier program no longer gets them past [the comparison](bug-a-a-foreign-disk-before-the-name.md). They must be forced.
- The last voter of a cluster that shrank must be forced if it has lost its marks, or has old ones.

**Since then,** no cluster runs below version 4, and [the comparison of logs is gone](../../founding-with-an-id.md), with the tests that staged earlier programs.
