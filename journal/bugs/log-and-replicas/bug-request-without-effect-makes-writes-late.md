# A refused purge and a resent load made other writes late

**Found by** a model that checked a record of requests.

**How it showed.** An undated purge of a scope was refused, or a load was sent again with its key. Writes that were dated before that were then refused.

**Cause.** Both left their record in the log first. Only dated purges were checked before it, and the load looked its key up afterwards.

**Fix.** An undated purge and a load pass the guard of their writes before the record, and a load whose key is taken affirms nothing. The first cure took a failed look-up of the key for a taken key. A load during a lost quorum then affirmed nothing, and a late patch lifted its mark. That error now ends the load.

**Test.** `test_a_request_without_effect_makes_no_write_late` and `test_a_load_that_is_refused_as_late_affirms_nothing`. The failed look-up was staged only outside the project, by pausing two voters under sixteen loaders.

**What is left.** Two copies that overlap both find the key free, and both affirm. That is an expected failure, and no cure was tried.

**Cost.** An undated purge asks the shards about its ids once more.
