# A small cluster's node doesn't reach a replica behind a broken link (open)

**How it showed.** Five nodes had one broken link. Writes through one of its ends got `shard_unavailable` if a third node was down, or the collection had two replicas. With one replica, searches failed too. The other nodes served.

**Found by.** A model that tested the core under faults.

**Cause.** The log's calls go round a broken link in any cluster. Writes and searches have relays only in clusters of over 32 nodes, and writes from 1 MiB on never. Otherwise a node can only use the replicas that it reaches itself.

**Attempt.** A small call that had failed, or used half of its time, was also sent through a third node, provided that the log had heard from its destination. The test below then passed.
But a silent link cost each call half of its timeout, and five tests of replication failed, among them `one_broken_connection_gets_no_write_refused` and
`a_write_whose_replica_is_silent_does_not_hold_up_its_group`. We didn't find out how many of those only lost their staging to the relay.
Loads and searches were not helped: a relay holds a call whole and outside its memory account, and shares the log's connection. So we didn't keep it.

**Test.** `a_write_goes_round_a_broken_link_in_a_small_cluster`, expected to fail.
