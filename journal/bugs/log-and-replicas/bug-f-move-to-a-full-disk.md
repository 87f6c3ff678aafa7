# F: A move to a full disk was never planned anew

**How it showed.** A dead node could not be drained, because one of its shards was being moved to a full node while another had room. With two replicas, rebalancing
onto a full node had every write refused as `disk_full`, since a write needs a majority of the new set too.

**Cause.** The planner knew nothing about disks.

**Fix.** The leader asks a target whether it has room before it begins a move, and each second during it (`consensus/src/room.rs`). A node says no if it would refuse
writes, or if its copy of that shard hasn't fitted for some seconds. The planner then passes it over, and cancels the move if live replicas have every write. A move that
replaces a lost replica is sent elsewhere instead, and keeps or takes a full target if there is no other. No command or rule is new.

**Tests.** `a_full_node_is_given_no_replica_until_it_has_room`, `a_target_that_fills_up_stops_the_writes_only_for_a_moment`,
`a_lost_replica_is_rebuilt_elsewhere_if_its_copy_does_not_fit_the_target`.

**Cost.** One new message, `HasRoom`, which earlier programs drop. A target that is full for a moment loses its half-made copy, and is left alone for 30 seconds.
As when a node is silent, the node that is chosen instead may share a machine or a zone with another replica.
