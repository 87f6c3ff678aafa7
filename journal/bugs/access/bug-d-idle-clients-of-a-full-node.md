# D: idle connections took all the room that documents had left

**How it showed.** On nodes of 128 and 256 MiB that were full of documents, 1,000 or 2,000 idle HTTP/1.1 clients kept their connections. A new HTTP/2 client then had 24 of 40 searches reset. 0.4.0 answered them all.

**The cause.** Idle connections had to leave [a quarter of their own budget](bug-d-idle-http2-keeps-the-room.md), but [the common room](bug-d-separate-budgets.md) was smaller than the other three.

**The fix.** They may take only five eighths of the common room, and large frames a quarter.

**The test.** `idle_connections_leave_room_for_new_ones_however_full_the_node_is`.

**The cost.** A full node keeps fewer idle connections, at least 14, and allows fewer of them large frames.
