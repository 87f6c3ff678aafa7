# A purge locked out a key with a filter on ids

**How it showed.** Its whole load was `forbidden` if one of its ids had been purged.

**Found by** a model that tested the guards.

**Cause.** `_id` counted as an attribute that the purge had erased.

**Fix.** The id counts as known.

**Test.** `test_a_purge_locks_out_no_key_whose_filter_tests_only_ids`.
