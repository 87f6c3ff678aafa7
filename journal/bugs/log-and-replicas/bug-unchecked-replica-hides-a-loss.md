# A damaged replica that was behind kept a lost shard from being restored

**How it showed.** Two nodes lost a shard, and the third lacked its last write and had a flipped bit. The two copied its files again and again, and stayed `rejoining`. `restore --lost-shard` never ended, or built on the damaged files.

**Found by** a model that tested the restore of lost shards.

**Cause.** A start puts off the check of files of over 16 MiB until the replica serves. This one never served, so it went on offering them.

**Fix.** If an unchecked replica finds its write lost, or has looked for it in vain for some seconds, it is closed and opened again, which checks its files.

**Test.** `test_a_damaged_replica_that_is_behind_does_not_hide_that_its_shard_is_lost`.

**Cost.** Such a replica reads its files once before it goes on.
