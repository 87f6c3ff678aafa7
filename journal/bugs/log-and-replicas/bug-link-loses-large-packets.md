# A link that lost only large packets was never gone round

A model that tested the log and the replicas found it.

**How it showed.** With two replicas, every write of a few kilobytes over such a link got `shard_unavailable`, although a third node reached both ends.

**Cause.** A link was checked with an empty ping, on another connection than the one that was stuck. Any small call that succeeded also counted as a check.

**Fix.** From version 8, a link whose call has failed or taken over two seconds must also pass a ping of 10,000 bytes each way, on the connection of
writes. So must a link before its detour ends. Padding every ping would cost a coordinator of 400 nodes 4 MB a second.

**Test.** `writes_go_round_a_link_that_loses_only_large_packets_until_it_is_mended`.

**Cost.** At most one such ping in two seconds for each link with slow calls. A link that takes over a second for it may get a detour that it doesn't need.
