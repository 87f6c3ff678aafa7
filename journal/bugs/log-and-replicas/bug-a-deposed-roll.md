# A: The roll of a deposed leader named a node that had been removed

**How it showed.** A leader was cut off with 30 entries that were never committed, and died. The others removed a node. After a power cut every node was back, but the voters waited for the removed one for ever.

**Cause.** Of several [rolls](bug-a-absent-witness.md) the one at the highest position counted, and the deposed leader's log was the longest.

**Fix.** Rolls are ordered as logs are, by term first.

**Test.** `the_long_log_of_a_deposed_leader_puts_no_removed_node_back_on_the_roll`.

**Cost.** None.
