# A drop and a restore doubled the kept idempotency keys

**Found by** a model that tested the core.

**How it showed.** Voters of 256 MiB kept the answers of 1,800 loads. After a drop, the restore failed with `memory_full`, and so did the writes of all collections, for up to a day.

**Cause.** A drop frees no keys, and the restore added each again under the new id.

**Cure.** From version 8 on, a restore takes each key over from the dropped collection of its name. A look-up for a dropped collection searches the other collections' keys too, so the key still
refuses a late copy of its request. Keys that the collection has already are not proposed again. The first cure moved only the answers, and left 100 bytes of each key twice.

Another cluster's keys must be added. A restore is refused before they take the voters' room for documents, and the drop of an unfinished restore now frees them.

**A wrong guess.** The first cure relied on the restored collection's ancestors, and passed its test. But a real restore has none, which only the rerun on real nodes showed.

**Tests.** `a_drop_and_a_restore_keep_each_key_once`, `the_drop_of_an_unfinished_restore_frees_the_keys_of_another_cluster`, `only_the_keys_that_a_collection_lacks_are_left_to_restore`

**Cost.** Each restored key is looked up once in each hour's group, and each page of them takes one more read from a voter.
