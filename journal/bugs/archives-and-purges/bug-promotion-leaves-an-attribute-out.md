# A promotion left an attribute out of the scopes' hash chains

**How it showed.** No search of an attribute could be disclosed if it came with a backup that the promotion gave up.

**Found by** a model that tested the operator's tools.

**Cause.** A follower takes a backup's attributes at once, and its chains only with the last batch.

**Fix.** The promotion adds the attributes to the chains that it keeps.

**Test.** `test_a_backup_that_a_promotion_gives_up_leaves_no_attribute_outside_the_chains`.
