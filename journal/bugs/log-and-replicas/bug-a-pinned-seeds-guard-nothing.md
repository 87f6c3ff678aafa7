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

No staged test was looked for, or written, for the paused voter (294), the file that a crash left (295992), the failing disk in a roll call (44000003) and the salvage of a deleted parent (130000022).
