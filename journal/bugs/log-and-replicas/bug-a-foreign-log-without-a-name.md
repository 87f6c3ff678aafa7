# A: A foreign log from before version 4 was taken for a node's own

It was found in the fix of [A3](bug-a3-foreign-disk.md).

**How it showed.** Such a log brought both healthy nodes down.

**Cause.** It has no name, and was still taken for the node's own if the node had no marks either.

**Fix.** Such a node now learns the name in its recovery, and its folder gets no name until the log is checked. A log that is
set aside counts as old and not as empty, since two empty ones would stop the third voter's recovery.

**Test.** `a_foreign_log_without_a_name_is_refused_on_a_node_without_marks`,
`a_short_log_without_a_name_is_set_aside_on_a_node_without_marks` and
`two_logs_that_are_set_aside_recover_from_a_third_that_starts_slowly`.
