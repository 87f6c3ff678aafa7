# A drop and a restore doubled the kept idempotency keys

**Found by** a model that tested the core.

**How it showed.** Voters of 256 MiB kept the answers of 1,800 loads. After a drop, the restore failed with `memory_full`, and so did the writes of all collections, for up to a day.

**Cause.** A drop frees no keys, and the restore added each again under the new id.

**Cure.** From version 8 on, a restore leaves out a key that the collection already has through an ancestor. It also takes over those that a dropped collection of its name had from an archive.
That alone still failed on real nodes, since the keys also passed through the log. So the node first asks a voter which it has, and proposes only the rest.

**Tests.** `a_drop_and_a_restore_keep_each_key_once`, `only_the_keys_that_a_collection_lacks_are_left_to_restore`

**Cost.** Each restored key is looked up once in each hour's group, and each page of them takes one more read from a voter.
