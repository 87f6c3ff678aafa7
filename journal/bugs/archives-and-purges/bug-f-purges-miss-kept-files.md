# F: A purge doesn't reach the files that are kept after a force

**How it shows.** After a forced recovery, a purged text stays in `parts/*.kept` or `shards/*.kept` until an operator deletes those. `erasing` names the node meanwhile.

**Found by** the check of the promises (P54). The runbook has always said so.

**Cause.** Those files hold writes that the log doesn't explain, and may be their last copy. No node changes them.

**Not fixed,** and no cure was built. Their collection numbers are of another history, so a node can't be sure which of their documents a purge means. A wrong guess would destroy what can't be replaced.

**Test.** `a_purge_reaches_the_files_that_are_kept_after_a_force` was expected to fail. A later cure made it pass.
