# E: a duplicate of a node took its address for good

**How it showed.** While a cluster of four had no leader, a copy of n4 ran for a few seconds at another address. After it had been stopped and the leader was back,
n1 answered `shard_unavailable` for the shards of the real n4, which had run throughout.

**The cause.** A node without a leader [uses the address in a poll](../log-and-replicas/bug-a-moved-node.md), and went back to that of the log only if the log changed it.

**The fix.** Such an address lapses 10 to 20 s after it was last sent. It is dropped at once, and not taken for 10 s, when that node polls from its address in the log (`consensus/src/callers.rs`).

**The test.** `the_address_of_a_duplicate_is_forgotten_once_it_has_stopped` and `a_duplicate_does_not_take_the_place_of_a_node_that_still_polls`.

**The cost.** A node that moves during an outage is found up to 10 s after its last poll from the old address. A duplicate that keeps running still passes for a node that doesn't poll, since it has its certificate.
