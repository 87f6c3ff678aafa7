# A search failed if its node was paused across a split's switch

**How it showed.** A search with a long timeout that asked no shard for 30 s after the switch got `shard_unavailable`.

**Found by.** A model that read the journal.

**Cause.** It went on asking the old shards, which are retired once nobody has read them for that long.

**Fix.** When a step fails for want of a shard, the coordinator looks whether the collection has been split, and reads the log if its own state doesn't say so. It then repeats the step on the new shards, at the same snapshot (`search/src/splits.rs`).
That covers searches, reruns, batches, reports and the checks of old snapshots. Other reads have a fixed timeout of 30 s, which such a pause uses up with or without a split.

**The checker's rule.** [An earlier check](../../checks-of-the-promises.md) stopped counting a search that a purge cuts off against the promise about splits. A model that had not made that change read its description again, and agrees:
`a_search_that_a_purge_overtakes_is_retryable` shows the same documented error with no split, and the checker has since required the purge to be in the record. That checker's code was not at hand. The tests below excuse no error.

**Test.** `a_search_that_was_paused_across_a_switch_is_answered_by_the_new_shards` and `batches_and_reports_that_were_paused_across_a_switch_are_answered_by_the_new_shards`.

**Cost.** A search that fails for want of a shard reads the log once more, for up to 5 s or half of the time that it has left.
