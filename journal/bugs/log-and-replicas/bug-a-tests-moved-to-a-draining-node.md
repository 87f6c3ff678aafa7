# A: Three tests moved replicas to a node that was draining

**How it showed.** Once a start drew one more random number, `a_replica_that_moved_in_a_lost_stretch_of_the_log_is_kept` and
`a_node_that_lost_its_replicas_while_it_was_down_is_erasing_until_it_has_deleted_them` failed.

**Cause.** The tests were wrong. Their spare node is draining, and once a second the leader cancels any move to such a node, as it should. They passed only if the move ended between two of
its rounds. Now it didn't, so the spare had no files to keep, and the former holder still held its shard.

**Fix.** They end the draining before they move, and so does `a_replica_moves_under_writes_and_leaves_nothing_behind`, which had the same race. No assertion, limit or seed has changed.
