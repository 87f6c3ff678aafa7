# A drop and a restore doubled the kept idempotency keys

**Found by** a model that tested the core.

**How it showed.** Voters of 256 MiB kept the answers of 1,800 loads. After a drop, the restore failed with `memory_full`, and so did the writes of all collections, for up to a day.

**Cause.** A drop frees no keys, and the restore added each again under the new id.

**Cure.** From version 8 on, a restore takes each answer away from the dropped collection of its name, and the whole key if that had it from an archive too. Keys that the collection has already are not proposed again.

**Still open.** The collection that made a key keeps its 100 bytes, since they refuse a late copy of the request. So keys without answers are still doubled once.

**A wrong guess.** The first cure relied on the restored collection's ancestors, and passed its test. But a real restore has none, which only the rerun on real nodes showed.

**Tests.** `a_drop_and_a_restore_keep_each_answer_once`, `only_the_keys_that_a_collection_lacks_are_left_to_restore`

**Cost.** Each restored key is looked up once in each hour's group, and each page of them takes one more read from a voter.
