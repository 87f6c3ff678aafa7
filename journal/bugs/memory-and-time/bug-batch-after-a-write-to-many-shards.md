# The first batch after a write to many shards passes the memory limit, and finds no live replica

**How it showed.** One node had 512 shards and a limit of 512 MiB. After a write, one batch of 256 top-10 searches took it to 1,450 MiB, and got `shard_unavailable`.

**Found by.** A model that tested the search path.

**Cause.** Replicas put writes off until a search wants them, so no shard was ready at once. Each search then made a future of 10 KiB for each shard, with timers of its own, and a scan reserved nothing for those. The async thread was so busy with 131,000 of them that their second ran out.

**Fix.** If more than 16 shards are behind, an attempt tells them all to apply the write, and waits for one at a time. It reserves 1 KiB for each shard, and 10 more for each future that it still needs. The first 64 futures are free only while the node is at work on few shards.

**Test.** `more_shards_that_have_yet_to_apply_a_write` in the sweep. It also found searches with many words, facets and `related`.

**Cost.** If over 16 of an attempt's shards are behind and one is stuck, it is refused after two seconds instead of one.
