# A drop that raced a purge left the purged text in the archive

**Found by** a model that recorded requests under faults.

**How it showed.** Both got 200, which neither order allows, and a restore served the text.

**Cause.** The node checked the request against the state that it had read, and the log took the command whatever had come since.

**Fix.** The archives are checked in the drop's plan, and from version 8 the log sends a drop back to that plan if a purge has come since.

**Test.** `a_stalled_drop_is_judged_by_the_purges_that_came_first`
