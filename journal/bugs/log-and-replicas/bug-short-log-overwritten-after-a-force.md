# A returning voter overwrote the last copy of a log

**How it showed.** A voter got back its disk from before a force. The entries that the force had given up were overwritten, although no other disk had them.

**Found by** a model that read the runbook.

**Cause.** A log was set aside only if Raft could not mend it, because it had a snapshot or a change of voters. Raft cut any other log back.

**Fix.** Before a leader of a later lineage replaces the log's end, by entries or by a snapshot, the voter copies its files to `log/*.abandoned`.

**Test.** `a_short_log_that_a_force_has_given_up_is_kept_before_it_is_overwritten`.

**Cost.** Such a voter needs room for one more copy of its log.
