# A write that only its condition dated refilled a purged scope

**Found by** a model that recorded requests under faults.

**How it showed.** An upsert of a new id, with `if_unchanged_since` and no position, waited while its scope was purged, and then got 200.

**Cause.** Such a write counted as sent just now, since its condition was thought to cover everything. It covers only the write's own ids.

**Fix.** The condition's snapshot is the date, as the manual says. 0 is none. The date is raised to the name's last drop, because a restored collection has earlier snapshots, and the condition itself refuses those of another life.

**Test.** `test_a_write_refills_no_scope_that_was_purged_since`, and `test_a_snapshot_of_a_restored_collection_is_no_date_from_before_its_drop`

**Cost.** After the purge of an empty scope, or a load that only confirms marks, the newest snapshot is older than that request until the next write. A client without positions must then send the refusal's `position`.
