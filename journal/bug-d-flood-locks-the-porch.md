# D: a flood of connections from many addresses keeps new clients out

**How it showed.** While strangers kept opening connections from thousands of addresses, most new clients of a node of 256 MiB were reset, after up
to 9 s. That happened whether the strangers sent a byte or nothing. The same flood from one other address delayed no client by more than 30 ms.

**The cause.** A full porch closes no connection that has had less than a second, so it accepts only its own size each second: 4,096 at 256 MiB. A faster
flood fills the kernel's backlog, which then drops the SYNs of clients and strangers alike. With 20,000 silent connections a second or more, the kernel counted
338,000 overflows in 9 s, and clients took 1, 2, 3, 4 or 7 s to connect. Addresses play no part in that: a flood from one was merely slower, for want of ports.
Strangers that send a byte also have clients reset: the newest are seated first, and the oldest sent away. Resets by silent strangers were not seen again.
Besides, for each new connection, a full [porch](bug-d-idle-connections.md) counted the addresses of all its overdue ones, under its lock.

**What was changed.** It chooses among the oldest 64. Clients then waited up to 4 s and not 8, in single runs on a busy machine, but were still reset.
`a_full_porch_looks_only_at_its_oldest_connections_to_make_way` checks that bound.

**Still open.** The flood of silent connections [has since been cured](bug-d-flood-of-silent-connections.md). But nothing tells a client from strangers that have sent a byte.
Seats would have to turn over as fast as the flood comes, which on a small node is faster than a TLS handshake, so that has not been tried.
`a_flood_of_single_bytes_from_many_addresses_sends_no_client_away` is expected to fail.
