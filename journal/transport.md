# The transport

Cluster code sees two operations, a call with a reply and a frame that may be lost, and neither promises order or
delivery only once. The real network is tonic over mutual TLS, with one long-lived stream of batched frames for each
peer. Promising so little removes special cases for reconnecting, and lets the simulation be hostile.

**Problem.** A coordinator exchanges a few small frames with up to 400 nodes for every search, while
the same nodes move 64 MiB parts and whole replicas. Nodes must prove who they are, and the
simulation must be able to replace the network.

**Decision.** Cluster code sees a trait with two verbs: `call`, a request with a reply, and `send`, a
frame that may be lost. Both promise almost nothing: a call may be handled twice, and a frame may be
late or repeated. TCP does better, but code that never relies on it needs no special case for a
reconnect, and the simulation is free to be as hostile as the trait allows.

The real network is tonic over mutual TLS. Streams have since been made [two-way](relays.md), and were paced [for a time](relays-without-timers.md).

- Frames for one peer share one long-lived stream. Whatever is waiting when the stream can take more
  goes as one batch, so batches grow with load and no timer adds delay. We did not build a stream for
  each query: the design study measured 95 µs of coordinator CPU a peer that way, against 6 µs batched.
- There are three connections to a peer, each made on first use: the log and searches, parts, and
  copies. HTTP/2 would interleave them on one, but a cutoff would still wait behind megabytes in the
  socket's buffer. The last two now [close when idle](links.md), and in a large cluster small parts take the first.
- A stream closes after 20 idle seconds. Pings go only to busy connections, so an idle cluster has no
  all-to-all traffic. They exist because TCP backs off for minutes after a partition heals.
- A certificate names a node's id, and both ends check it. A node can't speak as another, and a reused
  address can't answer for the node that had it.
- Payloads are postcard inside protobuf `bytes`. The messages are Rust enums that the pure state
  machines use directly; a second, generated set of types would double them. The cost: there is no
  schema evolution, so a change to a message needs all nodes restarted together. Since
  [an upgrade went wrong](runbook.md#upgrades), every call named its release, and any other was refused.
  Payloads have [since been given tags](formats.md), and calls a range of versions.

**One distinction was worth exposing.** `NotSent` means that no connection was made, so a write can be
refused as `no_quorum`. Anything else is `Lost`, and makes its outcome unknown.
