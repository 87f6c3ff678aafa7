# E1: deletes put every node into a crash loop

**How it showed.** Small deletes of ids that never existed were all acknowledged, until the nodes passed their memory limit. They then died at every start.

**Cause.** A delete is a row of a segment, and all rows are on the heap. Small deletes were never refused, since they were thought to make room.

**Fix.**

- A file in which many deletes removed nothing keeps their ids on the disk (`index/src/segment/idle.rs`). 24 bytes of each stay in memory. The format is the same,
  so files that are already too large open within the limit.
- A node that is 75% full, and whose removals take a twentieth of its limit, refuses deletes and purges that name an absent id (`replication/src/indexing/removals.rs`).
  Small ones of existing documents are never refused.
- Nodes that an earlier program had left in the loop still died while they replayed. So a checkpoint reserves what its rows really take, and a rejoining replica saves sooner once
  half of the memory is in use.
- Deleting every document could double the memory of very small ones. So upserts stop earlier if that would pass 95%.

**Tests.** `deletes_that_remove_nothing_leave_their_ids_on_the_disk`, `removals_of_absent_ids_stop_before_the_limit_and_others_go_on` and
`a_full_node_has_room_to_delete_all_its_documents`.

**Cost.** A file of which an eighth or more are deletes is read twice at a start. A node holds about a third fewer documents that are nothing but ids.

The earlier checkpoint of a replay is shown by `a_replay_saves_sooner_if_memory_is_short`.
