# C9: a patch that raced a purge was never erased

**How it showed.** The patch found its document, the purge was committed, and then the patch was. Its values stayed in
the history and in every backup.

**Cause.** Nothing had to stay true between a patch's check and its commit, and a purge erases only what came before it.

**Fix.** From version 4 on, a commit with preconditions says at which snapshot they were checked, and is sent back if
one of its documents may have been purged since. A patch by id is then `not_found`. A patch by filter asks the shards
which ids were purged since it began, and fails retryably if it chose one. Patches that are stored already go with
another purge of their ids.

**Tests.** `test_a_patch_that_races_a_purge_is_erased_or_refused`.

**Cost.** A patch is checked again if a purge of its shards overtakes it, and is `overloaded` after 16 such checks. A
patch by filter keeps one more copy of its ids.
