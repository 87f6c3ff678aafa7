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

**The cure.** The flood of silent connections [was cured first](bug-d-flood-of-silent-connections.md). Nothing tells a client from strangers that have sent a byte, so the only way to find it is to read them all.
So in a flood the seats turn over as fast as connections come: each takes the place of one of the 64 oldest, from the address that has the most. Nobody who needs a seat is sent away any more.
A flood begins when a full porch stands before a lobby of idle connections, or when 256 idle ones have been closed without a break. A burst of honest clients does neither.

One client connected every 50 ms for 9 s, while strangers sent a byte from ever new loopback addresses. The node had two threads. These are single runs on a busy Zen 5:

| connections a second | memory limit | `c7f73982`: served, failed; slowest | now |
|---|---|---|---|
| 6,000 | 256 MiB | 2, 6; 0.65 s | 152, 0; 1.04 s, and the next 0.17 |
| 6,000 | 16 GiB | 71, 0; 0.85 s | 152, 0; 0.07 s |
| 20,000 | 256 MiB | 5, 1; 4.1 s | 38, 4; 1.2 s |
| 20,000 | 16 GiB | 8, 0; 3.3 s | 14, 0; 2.5 s |

**The limit.** A client has the seats divided by the flood's rate to show its key, and a node must have the CPU to accept and close that many connections. At 20,000 a second the small node leaves 6 ms,
which is less than a TLS handshake over most networks. `a_flood_of_single_bytes_from_many_addresses_sends_no_client_away` is the test.

**Why the limit can't be removed (open).** Staged again on a node of 256 MiB, 2,000 connections a second kept none of 80 clients out, and 20,000 kept out 51.
A stranger can send exactly what a new client does until the key is due, so a node must treat them alike for that time, T. At R strangers a second it must then hold R × T connections, or close clients in the same proportion as strangers.
At 20,000 a second and 50 ms, that is 1,000 seats: 63 MiB, or 188 with TLS, where this node has 16. Smaller seats would only move the rate. Such a flood has to be stopped in front of the node.
`a_fast_flood_leaves_a_client_the_time_for_its_handshake` is expected to fail.
