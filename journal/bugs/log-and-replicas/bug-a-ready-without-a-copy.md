# A: A node with a full disk was ready without a copy of what it had fetched

**How it showed.** It was found by reading, and then staged. Two of three replicas stored a write. One came back with an older disk that was full, and reported ready. The other
then lost its disk, which [is allowed](../../../docs/reference/faults.md) from that moment, and the first its power. The shard never served again.

**Cause.** A replica applies a fetched part that it can't store, so that a full disk stops no search. Readiness asked only whether it served.

**Fix.** A rejoining replica notes the last write whose part is not on its disk. It serves as before, but its node is not ready until a checkpoint has that write. Such a
checkpoint is due at once, and may use half of the reserve, which parts may not. The same goes for a part that was indexed ahead while its storing failed; that case has no test of its own.

**Tests.** `a_full_node_serves_but_is_not_ready_until_it_has_saved_what_it_fetched` and `a_node_with_room_only_for_a_checkpoint_writes_one_to_be_ready` fail without the fix.
`a_node_whose_disk_fills_while_it_serves_stays_ready` guards the other side.

**Cost.** A node can't tell whether its disk is old. So any node that starts with less than half of its reserve free, and lacks a write, fails `/readyz` until it has room, and a load
balancer passes it over although it would answer.
