# A: One voter of an earlier program outweighed the proof that a log was foreign

**How it showed.** Three voters restarted below version 4, one of them on a foreign disk. Of the other two, only one had been upgraded. All served the other cluster's collections.

**Cause.** The upgraded voter found a contradiction. The other could compare no entries, but counted as finding that the log fits, and a tie keeps a report.

**Fix.** A voter that compares no entries makes up for a missing proof, but not for a contradiction.

**Test.** `one_restarted_voter_of_this_program_keeps_a_foreign_log_out`.

**Cost.** The upgraded voter's disk is then named beside the foreign one, as in a cluster of two.
