# D: idle connections without a key delayed new clients

**How it showed.** On a node of 256 MiB, 600 idle connections delayed a client by 13 s with TLS and 4 s without.

**The cause.** [The lobby](bug-d3-strangers-take-memory.md) seats only so many newcomers, and an idle one kept its seat for a second. The others waited
in the kernel, which hands them over in order. On a large node, idle strangers could also hold all 8,192 places for 100 s.

**The fix.** Connections are accepted at once, and wait on a `transport::Porch`, where they have no buffers. One that has sent nothing needs no seat.
The others are seated by equal shares for the addresses, and the newest first. An eighth of the lobby is kept for addresses that have no newcomer.
When the porch or the places are full, an idle stranger makes way. One that waits for a seat is sent away only while the lobby fills with idle
connections, so a burst of honest clients loses none.

**The test.** `idle_connections_from_one_address_hold_up_no_client_from_another` and its neighbours in `transport/src/porch.rs`,
`idle_strangers_that_hold_every_place_make_way_for_a_client` and `test_a_client_passes_idle_connections_from_its_own_address`.

**The cost.** Strangers may hold a thirty-second of the limit more. A client can still wait up to a second behind hundreds of connections that have
sent something and then stopped, if they come from its own address or from very many. It waits longer if such connections keep coming from there,
since nothing tells it from them. More idle connections than the porch holds, 4,096 at 256 MiB, cost a second for each time that they fill it.
