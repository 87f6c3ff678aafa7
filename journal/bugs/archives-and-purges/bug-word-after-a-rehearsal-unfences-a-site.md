# After a rehearsal, a replaced site could release holds

**Found by** a model that tested the archives.

**How it showed.** `backup --take-over` had released one hold after a rehearsal. After a real promotion, that site released the matter's other holds in its separate archive.

**Cause.** The word had made the site the record's owner, and an owner never looked for a successor.

**Fix.** An owner looks too, and passes over the promotions from before its own take-over.

**Test.** `test_the_word_after_a_rehearsal_lets_no_replaced_site_release_a_hold`.

**Cost.** That compares two machines' clocks, in seconds.
