# E: small unsaved writes pass a lowered limit

**How it showed.** A node that was killed before a checkpoint, and restarted with half the memory that it had used, loaded more than its limit. No release had the
[cure](bug-e-lowered-limit.md) that this escapes.

**Cause.** Under a lowered limit, a replay reserved only for writes that need over 4 MiB, although there can be any number of smaller ones. And it prepared eight writes of
each replica ahead, which took the room that checkpoints then needed.

**Fix.** Under a lowered limit, a replica that doesn't serve yet reserves for every write but a small removal, and prepares one at a time.

**Test.** `many_small_unsaved_writes_are_replayed_within_a_lowered_limit`.

**Cost.** Such a start replays more slowly.

**What was left.** Checkpoints are never refused, and came on top of a replay that may fill 90%. Nodes that were killed amid a load, and restarted with 128 MiB, peaked at 125 to 143 MiB,
where it had been 133 to 167. That was [mended later](bug-e-replay-passes-the-limit.md).
