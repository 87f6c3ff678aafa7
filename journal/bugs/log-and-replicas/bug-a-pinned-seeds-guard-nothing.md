# A: Pinned seeds no longer reached their bugs

**How it showed.** We took out the fixes behind three tests in `sim/tests/seeds.rs`: the learner with the longest log, the voter that is no seed, and the founder
whose disk fails. All nine seeds passed. They also passed without the draws and the attempts that [a leader's process](bug-a8-refusal-outlasts-a-restart.md) has added.

**Cause.** Any change to what a node draws or sends makes another run of each seed.

**Fix.** The seeds stay, but each bug also needs a staged test. Two had one, which did fail: `a_learner_needs_only_a_majority_of_sound_voters_and_sets_no_target` and
`founding_waits_until_every_seed_has_saved_the_first_entry`. The third now has `a_voter_that_the_others_have_forgotten_tells_them_who_votes`.
The seeds of the paused voter and of the file that a crash left were not tried.

**Cost.** None.
