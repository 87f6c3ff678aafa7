# Detours, and a cold node

Search and replication now send through a network that checks each link in use, and goes through a third node where one is broken.
Large calls and frames go in pieces of 240 KiB, and arrive as if they had come directly.
A node that has just started hashes its files through the page cache, and claims only a part of its share of scans until then.

## Broken links

The log went round a broken link at every size. Small writes did so only on the grid, and not between its neighbours. Large writes, copies and searches never did.

| option | verdict |
|---|---|
| Use the grid at every size | Every small write of three nodes would pay a relay, and searches have left the grid. |
| Teach each caller | Writes, notes, fetches of parts, copies, frames and cancellations would each need it. |
| Ping all links all the time | 160,000 pings a round on 400 nodes, and a connection for each. |
| **Check only links in use, below all callers** | A reply counts as a check, so healthy calls cost nothing. Frames cost a ping every 2 s. |

Frames that arrive don't count as a check, because a firewall may let only one side connect. Those that were sent during a check are repeated if it finds the link broken.
A frame that was lost before that is the search's to recover, as ever. The log keeps its own routes: Raft's timing and the checks of who calls depend on them.

At first a detour was checked only when it was used. One that had been found just as a link healed then stayed, and the next search lost 400 ms when its relay failed. Detours are few, so all are now checked every 2 s.

The pieces ride in the grid's forwarded calls, which have the checksums and the relay's bound already. They go one at a time, so a detour carries about 240 KiB for each round trip of each call.

## A cold node

A cold node read 1.8 times its files, because the hash read past the cache and the searches then read everything again. The hash must come from the device, so it now drops each megabyte from
the cache and reads it back, with no reading ahead, which the next drop would waste. Pages that this process has mapped stay, and were checked by their CRCs when they were read.
If the files exceed the memory, the hash still goes past the cache, since it would only push out the posting lists.

With 307 MiB of files and an emptied cache, 0.8.0 had 95 MiB cached when it was ready, and had read 538 MiB after 150 searches. Now all were cached, and it read 390 MiB, none of it for the searches.
The rest of the excess is what a replica reads when it opens. That is one run each. We did not repeat the cold start of a whole cluster under load.
