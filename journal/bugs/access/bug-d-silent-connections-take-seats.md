# D: connections that had sent nothing took seats in the lobby

**How it showed.** 800 clients connected to a node of 128 MiB, and then sent their keys one after another. One waited 11 s, and a later one found its connection closed.

**The cause.** [The porch](bug-d-idle-connections.md) gives no seat to a connection that has sent nothing. But the listener only waited for the socket to be readable, and tokio
takes one that has just been accepted to be so. So nearly all asked for seats at once, and evicted each other. The porch's own tests have no sockets.

**The fix.** The listener waits until it can see a byte.

**The test.** `test_connections_that_have_sent_nothing_take_no_seats_from_each_other`.

**The cost.** One more system call for each connection.
