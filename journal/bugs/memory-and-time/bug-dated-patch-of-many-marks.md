# A dated patch of many marks stopped a node

**How it showed.** A document had 30,000 tags that mention privilege. A few patches with an old date silenced the node.

**Found by** a model that looked for other members of the known families.

**Cause.** The guard applied the whole patch once for each tag, on an async thread. The shard searched the list once for each tag too.

**Fix.** Both compare through sets, and the guard does so in a turn of the scheduler.

**Test.** `test_the_guard_judges_a_patch_of_very_many_marks`.

**Cost.** None.
