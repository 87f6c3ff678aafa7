# E: A node that answered no peer after an early restart, not reproduced

**How it showed.** Once, behind a test's proxy, a node answered no peer for 120 s after an early restart. Neither the logs nor the proxy were kept.

**What the code allows.** Two limits are 120 s: the keepalive of accepted connections, and the longest that the log works on one request. Neither holds a lock or a place that another call needs.
A caller gives up a connection after 3 s without a handshake, or after 7 s of silence. The test's own wait may also have been 120 s, and then the node need never have come back.

**What we tried.** We put three nodes behind proxies, killed one within six seconds of their first start, and started it again up to four seconds later. Most proxies left connections half open: they
passed on no close, and accepted connections for a node that was down. In 40 runs of `bcd56c1` and 38 of 0.3.0, every node was ready, took a write and answered a search within 7.4 s of the restart.

**Nothing was changed.** A proxy that stops accepting once the node behind it has refused a connection would look just like this, but that is a guess.

**A later try.** Behind such proxies, we killed a node twelve times within half a second of its restart, and started it again. Each time it took a write within 6.5 s.

**With stalled handshakes.** In 36 runs on three or five nodes, a seed was killed within three seconds of the first start. The proxies passed on no close, and swallowed connections to a node that was down.
In a third of the runs they also froze each new connection of the next three seconds after its first few packets. Every node was ready and took a write within 11.8 s of the restart.
That fits the code: the TLS handshake has a limit of 3 s, and a connection that falls silent after it is replaced within 7 s.

**Test.** `test_a_node_that_restarts_early_behind_a_proxy_answers_its_peers` stages the restart behind proxies that pass on no close. It passes.
