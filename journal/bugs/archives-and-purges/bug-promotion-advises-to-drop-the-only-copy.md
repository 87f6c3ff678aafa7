# A promotion advised dropping the only sound copy

**How it showed.** A collection with a damaged backup was promoted without its archive, and took writes. The next `promote --all` said to drop and restore it.

**Found by** a model that tested the archives.

**Cause.** Nothing tells that from a drill, and the message assumed one.

**Fix.** The message and the guide give both cases.

**Test.** `test_a_promotion_advises_no_drop_of_the_only_sound_copy`.

**Cost.** None.
