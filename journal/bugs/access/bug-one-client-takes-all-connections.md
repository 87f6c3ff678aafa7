# One client could take all of a node's connections, or all its room for bodies

**Found by** a model that read the documents for admitted limits.

**How it showed.** While one key held 8,192 connections, or a quarter of the memory in unfinished bodies, all others waited or got 429.

**Cause.** Each limit had one count for all clients.

**Fix.** The old limit is now that of one address for connections, and of one key for bodies. All together get an eighth more. An address's further connections are accepted and queue unread, so that others get past them.

| option | why not |
|---|---|
| Equal shares, or seven eighths for one | A cluster behind one proxy, or with one key, would lose capacity. |
| Close the connections of the address that has the most | Strangers could then have a proxy's busy connections closed. |
| Connections by key | The key is unknown at the accept, and a proxy's connection carries many. |

**Tests.** `an_address_that_has_all_its_places_waits_and_keeps_no_other_out`, `a_key_that_has_filled_its_room_keeps_no_other_out`

**Cost.** Clients may take five eighths of the file descriptors, and not half. A proxy that keeps over 1,024 connections waiting for 5 s has the rest closed, where 4,096 waited in the kernel.
Two addresses or keys together can still take all. HTTP/2 streams and answers have no shares.
