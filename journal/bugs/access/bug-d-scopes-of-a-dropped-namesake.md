# D: A confined key reached hidden documents while its collection was made again

**How it showed.** An admin dropped a collection and made it again with another `cluster_by`. A scoped key's writes in flight replaced documents outside its scopes, and a fetch returned one. So did a key whose filter named an attribute that the new collection lacked.

**Found by** a tester of [the cure for patches by filter](../log-and-replicas/bug-a-patch-reaches-a-later-namesake.md). It is older than that cure.

**Cause.** The key's filter was made from one look-up of the name, and used with another.

**Fix.** A write keeps the id from each look-up, and is refused as `shard_unavailable` if the collection has another. A confined key's fetch, or list of versions, runs again if the id has changed meanwhile.

**Test.** `a_filter_that_was_made_for_a_dropped_collection_allows_no_write_to_its_namesake`, and `tests/test_namesakes.py` with real processes. Those depend on timing, so they can pass without the cure.

**Cost.** A confined key's write in flight across such a change must be sent again.
