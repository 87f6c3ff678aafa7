# A write that only its condition dated refilled a purged scope

**Found by** a model that recorded requests under faults.

**How it showed.** An upsert of a new id, with `if_unchanged_since` and no position, waited while its scope was purged, and then got 200.

**Cause.** Such a write counted as sent just now, since its condition was thought to cover everything. It covers only the write's own ids.

**Fix.** The condition's snapshot is the date, as the manual says. 0 is none. The last snapshot of a restore counts as from after the name's drop, since a client can see no newer one. At first all its snapshots did, and a model that tested this cure refilled a purged scope that way.

**Test.** `test_a_write_refills_no_scope_that_was_purged_since`, and `test_only_the_last_snapshot_of_a_restore_is_no_date_from_before_its_drop`

**Cost.** After the purge of an empty scope, or a load that only confirms marks, the newest snapshot is older than that request until the next write. A client without positions must then send the refusal's `position`.
