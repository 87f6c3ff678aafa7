# A request that had waited in a paused node undid what came after it

**How it showed.** A release, a drop or a grant timed out on a paused node, and was taken back through another. When the node resumed, the hold was gone, the new collection was dropped with its writes, or the group had its role again.
A write that had succeeded elsewhere was applied once more, to a new collection of the same name.

**Found by** a model that tested the core.

**Cause.** The positions that [void a late command](bug-late-command-undoes-a-later-one.md) were read when the node handled the request, and not when the client sent it.

**Fix.** Whenever a request makes a command, one guard compares the last renewal of what it acts on with the time of its sending. Our clients state that time, by repeating the last position that a node gave them.
One that is still waiting sends a refused request again at once, so an old position costs only a round trip. For other clients a node watches for its own stalls, and notes which positions the log passed meanwhile.

To refuse every change after a stall would be simpler, but a busy machine stalls too, and most changes undo nothing. To look for a hang-up misses requests behind a proxy.

**Test.** Those in `tests/test_late_requests.py`.

As a layer of its own, the guard made each waiting search larger, and a node with thousands of them reached 131 MiB of 128. `test_the_http2_requests_of_all_connections_share_one_bound` showed that.

**Cost.** One header each way. For five seconds after a stall, a client without it can get a needless `overloaded`, and so can any purge or load if others have purged meanwhile.

**What is left.** A request without the header that waits anywhere else is byte for byte a new one, so no node can refuse it without refusing every program that was written for an earlier release. [Our own clients never send one](bug-first-request-is-undated.md). The second case of `test_requests_that_waited_in_the_network_undo_nothing` is expected to fail.
