# At a second site, a new key read what was marked before it was made

**How it showed.** The key arrived before the writes of its backup, and read a privileged document meanwhile.

**Found by** a model that tested access.

**Cause.** Keys were taken first, which is right only for revocations. They were also saved after the seals, and so could be newer than those.

**Fix.** A copy names the keys and grants with filters or scopes that are newer than the last whole backup. Those wait, and all such wait while a follower lacks its newest backup. A grant that only narrows is set at once, and one that changes sideways is suspended meanwhile.

**Test.** `test_a_filter_reaches_a_second_site_only_after_the_marks_from_before_it`.

**Cost.** Such a key reaches a second site or a restore only with a backup of all collections that began after it, and in which none failed. `--allow-outdated` restores it all the same.
