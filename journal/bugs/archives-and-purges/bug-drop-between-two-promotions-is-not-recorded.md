# A drop between two promotions was never recorded

**How it showed.** A site promoted one collection, dropped it, and promoted the rest. Backups succeeded, and a restore brought the collection back.

**Found by** a model that tested the archives.

**Cause.** The claim of the archive outranked the site's own earlier claim of the collection, so the drop counted as that of an outdated copy.

**Fix.** The next turn of the same site doesn't outrank an owner. No other site can have had the record in between.

**Test.** `test_a_drop_between_two_promotions_is_recorded`.

**Cost.** None.

**What followed.** That held only for an archive's first promotion, as a model that tested the operator's tools found. The turn came from the record's number, which begins with the time and skips the claims of killed commands. It now counts on from the last turn.
The test is `test_a_drop_between_two_promotions_is_recorded_after_going_back`.
