# D: a flood of connections from many addresses keeps new clients out

**How it showed.** While strangers kept opening connections from thousands of addresses, most new clients of a node of 256 MiB were reset, after up
to 9 s. That happened whether the strangers sent a byte or nothing. The same flood from one other address delayed no client by more than 30 ms.

**The cause.** Nothing tells a client from strangers that have sent a byte. Why silent ones keep it out is not known. One cost was found: for each new
connection, a full [porch](bug-d-idle-connections.md) counted the addresses of all its overdue ones, under its lock.

**What was changed.** It chooses among the oldest 64. Clients then waited up to 4 s and not 8, in single runs on a busy machine, but were still reset.
`a_full_porch_looks_only_at_its_oldest_connections_to_make_way` checks that bound.

**Still open.** SECURITY.md lists such a flood as not defended. No test shows it, since it depends on the machine's speed.
