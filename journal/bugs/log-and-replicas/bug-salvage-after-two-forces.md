# After two forces a salvage gave an older version, or none

**Found by** a model that tested the core with random forces under load.

**How it showed.** A write that the second force had lost came out only as a fork of one that the first had lost. And a document that was written after a repeated purge was withheld. Both exited with 0.

**Cause.** A kept checkpoint was ranked by the lineage that its node follows today, and a kept note by its own. A repeated purge counted only in a history whose last write was still in use.

**Cure.** The marker `unexplained` holds the lineage that the replica comes from, and histories are ranked by lineage first. A purge repeats a missed one if its history is later than all that have the missed one,
and either is in use or gave it a higher number. An empty marker of an earlier release stands for the lineage before today's, and the writes' numbers break the tie.

**Tests.** `the_later_of_two_lost_histories_wins_whether_or_not_it_was_saved`, `what_follows_a_repeated_purge_comes_out_after_a_second_force`

**Cost.** One more sync for each replica that is quarantined.
