# E21: a hang-up went unnoticed if a byte followed the body

**How it showed.** A search ran on after its HTTP/1.1 client had gone, if that had sent a CRLF or another request after the body.

**The cause.** The HTTP library looks for the end of the stream only while its buffer is empty.

**The fix.** While an HTTP/1.1 request runs, the node asks five times a second whether the socket has been closed (`server/src/listener/socket.rs`).

**The test.** `test_a_hang_up_stops_a_search_and_leaves_a_line` in `tests/test_strangers_and_audit.py`.

**The cost.** A timer for each HTTP/1.1 request. A client that closes its sending half after pipelined requests counts as having hung up, as it did after a single one.
So does one that sends a CRLF after its body and then closes that half, if its request takes over 200 ms. It used to be answered, but only through this very bug:
a node can't tell such a close from a hang-up without writing to the socket. A write that is cut off so may have taken effect, as after any hang-up.
