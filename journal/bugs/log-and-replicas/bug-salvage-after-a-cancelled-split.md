# A salvage left out documents after a cancelled split

**Found by** a model that tested the log and the replicas.

**How it showed.** A node died during a split into 3, which was cancelled for one into 2. The salvage named a lost write that the disks had, and called 60 documents forked. After a force it left them out.

**Cause.** It divided the generations from the finest to the oldest. So the dead node's notes were divided before the parent's checkpoint was known, and became a history of their own behind a gap.
That node was never quarantined, so its history outranked the whole one.

**Cure.** [The generations are joined by their hash chains](../../salvage-by-uid-and-chain.md).

**Tests.** `the_notes_of_a_cancelled_split_join_the_history_of_the_other_generations`, `a_salvage_equals_the_model_after_any_story`

**Cost.** For a shard whose notes follow a link that its own files lack, the overlapping shards are read once more.
