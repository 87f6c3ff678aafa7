# D: idle HTTP/2 connections kept all the room

**How it showed.** Beside 930 idle HTTP/2 connections with a key, a node of 128 MiB hung up on 93 of 200 slow requests, and on 15 of 20 uploads. 0.3.0 answered them all.

**The cause.** [The last quarter of the room](bug-d-idle-clients-evict-uploads.md) was kept free only of HTTP/1.1 connections, and only at the moment of their answers. Idle HTTP/2
connections held it for 100 s, so new ones stayed in the lobby and evicted each other.

**The fix.** While over three quarters of the room are taken, any connection with a key is closed in good order once it has been idle for 7 to 14 s. All those requests were then answered.

**The test.** `test_idle_http2_connections_give_up_their_room_when_it_is_short`.

**The cost.** On such a node, a client can send a request just as its connection is closed. Until the idle ones have gone, those without room are served within the limits
for strangers, as before, and can be evicted.
