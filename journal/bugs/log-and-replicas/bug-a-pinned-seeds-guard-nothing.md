# A: Pinned seeds no longer reached their bugs

**How it showed.** We took out the fixes behind three tests in `sim/tests/seeds.rs`: the learner with the longest log, the voter that is no seed, and the founder
whose disk fails. All nine seeds passed. They also passed without the draws and the attempts that [a leader's process](bug-a8-refusal-outlasts-a-restart.md) has added.

**Cause.** Any change to what a node draws or sends makes another run of each seed.

**Fix.** The seeds stay, but each bug also needs a staged test. Two had one, which did fail: `a_learner_needs_only_a_majority_of_sound_voters_and_sets_no_target` and
`founding_waits_until_every_seed_has_saved_the_first_entry`. The third now has `a_voter_that_the_others_have_forgotten_tells_them_who_votes`.
The seeds of the paused voter and of the file that a crash left were not tried.

**Cost.** None.

## Again, before 0.9.0

Five more cures were taken out, by a switch in one optimised build, and their eight seeds run with and without. All sixteen runs passed. So the 33 seeds that ran under their bugs' names are now one test,
`the_seeds_that_once_failed_pass`, and the names in other entries that are gone from `seeds.rs` mean that one. Each of the five has a staged test that fails without its cure:

| cure | seeds | staged test |
|---|---|---|
| A node that has just started reads the log before it asks for an upgrade | 1030, 1037 | `a_node_that_has_just_started_asks_for_no_upgrade_of_one_that_has_never_registered` |
| [A leader passes on only a commit that it holds](../../commit-that-no-log-holds.md) | 91000377, 91001430 | `a_leader_passes_on_only_a_commit_that_its_log_has` |
| [Homes across a split](bug-homes-across-a-split.md) | 170021086, 170097071 | `homes_that_were_looked_up_in_the_parent_do_not_outlast_the_switch` |
| [A purge before a gap](bug-salvage-purge-before-a-gap.md) | 160269020 | `a_purge_before_a_gap_counts_only_if_every_history_has_it` |
| [Copies of a part are joined](bug-salvage-tied-copies.md) | 160094077 | `a_patch_that_one_node_has_erased_for_lack_of_its_note_is_salvaged_from_the_others`, which passed without the cure until it read the disks in each order |

## The rest, before 0.10.0

Each of these tests failed with its cure taken out. Those for 295992 and 4200005999 existed, and the others are new.

| cure | seed | staged test |
|---|---|---|
| A jump of the clock is no removal | 294 | `a_long_pause_makes_no_voter_stop_raft` |
| Every stop of Raft is followed by a survey | 294 | `a_lone_voter_whose_raft_has_stopped_recovers_by_itself`. With three voters it passed without the cure. |
| An erasure waits for the files that a crash left | 295992 | `an_erasure_ends_only_once_the_files_that_a_crash_left_are_gone` |
| A worse log is compared with the notes | 44000003 | `a_voter_with_the_best_log_and_a_failing_disk_holds_up_no_roll_call`, which led to [another bug](bug-failing-voter-is-never-named.md) |
| A deleted parent's chain is computed from its children | 130000022 | `the_lost_notes_of_a_shard_follow_its_children_once_it_is_deleted` |
| [A lone voter's own call](bug-lone-voter-heeds-its-own-call.md) | 4200005999 | `a_lone_voter_of_version_6_without_marks_does_not_take_its_own_call_for_anothers` |
| [A whole history wins a tie](bug-salvage-prefers-a-history-with-a-gap.md) | 4400004439 | `a_whole_history_comes_before_one_with_a_gap_that_ends_at_the_same_write` |
