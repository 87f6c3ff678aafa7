# D3: a client with no key took a node past its memory limit

**How it showed.** Each of four floods took a node to several times its limit: HTTP/2 headers that expand, unfinished frames, unread answers of
`/openapi.json`, and unfinished handshakes on the peer port.

**The cause.** Only the number of client connections was bounded, and not by memory. HTTP/2 decoded all that it could read before the limit
of 16 streams was looked at. The description was encoded for each request. The peer port had no bound at all.

**The fix.** Each port has a `transport::Lobby`, whose size follows from the memory limit. A connection sits in it until it has shown a key or
a certificate. When it is full, the address that holds the most loses its largest connection, so a flood from elsewhere does not evict a peer.
A stranger is read 1 KiB at a time, not while its last requests have yet to start or it takes no answers, and only a little while a key is checked. It is charged for each byte and each
HTTP/2 request (`server/src/listener/stranger.rs`). The description is encoded once.

**The test.** `test_strangers_keep_a_node_within_its_memory_limit` in `tests/test_strangers_and_audit.py`, and `unfinished_handshakes_are_few_and_keep_no_peer_out`.

**What the first fix broke.** It cut off [some clients of a burst](bug-d-burst-cut-off-in-the-lobby.md), [health checks](bug-d-health-checks-cut-off.md) and
[large uploads with a wrong key](bug-d-upload-with-a-wrong-key-reset.md).

**The cost.** On a node of 1 GiB, about 340 TLS connections can be without a key at once, and 170 of them in their first second. More wait. If they
stay idle for a second meanwhile, they are closed. A flood from a peer's own address, or from hundreds of addresses, can make that peer repeat a handshake.
Of a burst of 1,000 TLS clients that took three seconds, a node of 256 MiB cut off one.

**What followed.** This fix let [idle connections delay new clients](bug-d-idle-connections.md), and left [the headers of clients with a key](bug-d-headers-with-a-key.md) unbounded.
