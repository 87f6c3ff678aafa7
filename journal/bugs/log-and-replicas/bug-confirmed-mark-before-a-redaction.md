# A late upsert uncovered a text whose mark had been loaded again before its redaction

**Found by** a model that recorded requests under faults.

**How it showed.** A load confirmed a memo's mark, and a slip sheet then replaced the memo. An older upsert without the mark got 200. Either step alone got it refused.

**Cause.** The confirmation counted only for the last version, and not for the one that it had confirmed.

**Fix.** It counts for every version that was current since the write's date.

**Test.** `test_a_write_lifts_no_mark_that_was_loaded_again`
