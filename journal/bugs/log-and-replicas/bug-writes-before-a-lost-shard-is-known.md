# Writes to a lost shard were acknowledged until its replicas had found it lost

**How it showed.** All replicas of a shard came back on empty or damaged disks. Until they had heard from each other, they confirmed writes that no search could read.

**Found by** a model that read the journal.

**Cause.** A replica refused parts only once it knew of the loss. One that was rejoining took them in any case.

**Fix.** From cluster version 6 on, a replica confirms a part only if it serves, or a peer has said that it does. It waits a second for either, and then refuses with `shard_unavailable`.
Damage that nobody has noticed yet can still make a shard lost after a write. Such a write stays in its part, so the runbook now salvages before it drops.

**Tests.** `replicas_that_have_yet_to_find_their_shard_lost_take_no_writes` and `a_replica_that_is_rejoining_takes_writes_while_a_peer_serves`.

**Cost.** While all of a shard's live replicas are rejoining, it refuses writes as it does searches. The first write to a rejoining replica takes one more call.
