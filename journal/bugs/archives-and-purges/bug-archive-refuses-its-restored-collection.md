# After a restore on other shards, the archive refused every backup

**How it showed.** A collection of 4 shards, whose last write was larger than a page, was restored on 3. Each backup then failed with "holds another history".

**Found by** a model that tested the archives.

**Cause.** The backup compared the hash chain in the first piece of the archive's last write. That piece had no id of the old partition, and so no block.

**Fix.** It reads on until a piece has a block or the write ends.

**Test.** `test_a_collection_that_was_restored_on_other_shards_is_backed_up_again`.

**Cost.** None.
