# After a force, a lost snapshot's number showed other documents

**How it showed.** A write was given a snapshot, and a force lost it. After some more writes a search at that number succeeded, with documents that the snapshot never had.

**Found by** a model that read the runbook.

**Cause.** A snapshot is a position in the log, and the forced log went on from its own end.

**Fix.** The first leader of a new lineage opens with `BeginLineage`, which skips to the time of day in units of 10 µs, [as a restore does](../archives-and-purges/bug-new-cluster-reuses-lost-snapshots.md).
No log runs that fast, so none is ever ahead of the clock. The state keeps the skipped range, and a search in it gets `conflict`.

At first a force skipped 10^12 positions. That fell short if the lost stretch had a restore, and put a restored cluster 116 days ahead of the clock, beyond the next restore's skip.
That count is now only for a force whose clock is plainly wrong: before 2025, or behind the log. A restore that added it could pass the limit on restored numbers.

A model that tested this found that one force in 50 skipped nothing. A command had reached the leader before it had any cluster state, so it opened as an ordinary one. It now waits for that state
(`a_forced_leader_that_is_asked_at_once_still_begins_its_lineage`).

**Test.** `test_a_snapshot_that_a_force_has_lost_shows_no_other_documents`, and the two after it.

**Cost.** Snapshots have 15 digits after a force. It needs version 6.

**On a wrong clock.** If the lost history had a skip of its own, and the clock is still behind the one that made it, the lost numbers are yet to come. A model that tested this fix showed that with a clock that was 20 s fast.
The log can then pass them in two ways:

- By another skip. A force refused what it skipped, but a restore did so only for its own collection, so the others answered at the lost numbers. That is fixed: the state keeps each range that a `SkipPast` passes over,
  and every collection refuses it (`the_numbers_that_a_later_restore_skips_are_refused`).
- By its own entries, 100,000 for each second that the clock was behind. That is left.

No rule can close the second way. Take one disk or archive, and go on from it twice, losing all of the first history. If the clocks read the same both times, the rule has the same input, and gives out the same numbers.
A margin or a count of lineages is part of that rule. A random skip only makes the overlap unlikely. It would also put the second history below the first half of the time, on right clocks too, where the present rule is sure.
Release 0.9.0 [draws the skip all the same](../../a-number-names-its-history.md#the-skip).
