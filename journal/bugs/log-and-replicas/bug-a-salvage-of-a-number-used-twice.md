# A: Salvage passed a new collection's documents as those of a lost one

**How it showed.** A collection of two shards was lost with the end of the log, and a new one of four got its number. `salvage` wrote the documents of the two
extra shards to the lost collection's file, and listed none as a doubt. No release had this bug.

**Cause.** It chose between the histories shard by shard, and those shards had only one.

**Fix.** If kept replicas have writes, and none shares its first write with a replica in use, what comes from replicas in use is listed as `unrelated`. It is still written,
since a shard that lost nothing may look just the same.

**Tests.** `a_new_collection_with_the_number_of_a_lost_one_does_not_pass_for_it`, `a_shard_that_lost_nothing_is_certain_beside_one_that_did`.

**Cost.** Shards with kept replicas may be read twice. A shard that lost nothing is listed too if no other shows that the collection is the same.
