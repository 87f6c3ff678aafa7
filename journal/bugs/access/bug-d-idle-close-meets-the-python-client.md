# D: a crowded node closed connections that the Python client was about to use

**How it showed.** Python clients wrote about every five seconds to a node that was short of room for connections. One of 270 writes over HTTP/2 got no answer.
A write with an idempotency key is sent again, but any other change ends as `outcome_unknown`.

**The cause.** Such a node [closed a connection after 5 idle seconds](bug-d-idle-http2-keeps-the-room.md), which is just as long as that client keeps one.

**The fix.** It waits for 7.

**The test.** `test_idle_http2_connections_give_up_their_room_when_it_is_short` now also demands that none is closed sooner.

**The cost.** The room comes back up to 4 s later. A client that keeps idle connections for longer, as the Rust one does, can still meet one that is closing.
