# A replaced root key worked through a node that had stalled

**Found by** a model that tested access.

**How it showed.** One node of four was paused while the root key was replaced. Sent to that node afterwards, the old key read a document, released a hold, dropped a collection and made an admin key.

**Cause.** `Caller::confirm` read the log only for API keys and people. The root key was judged by the node's own stale state, and the monitor key was never judged again.

**Fix.** Every caller is confirmed by the log, unless the route must work without a quorum. That includes the caller of a node without keys, whose cluster may have got its first key meanwhile.

**Test.** `tests/test_stalled_nodes_and_keys.py` sends every route of the OpenAPI document to a paused node, with either key.

**Cost.** A request with the root key, or with none, now makes the reads of the log that one with an API key always made: one before it begins, and one more after a body. Searches make none. A write with such a key is [judged by the read that it makes anyway](../../what-a-search-pays-once.md#what-the-first-cures-cost), which `tests/test_writes_through_a_stalled_node.py` tests.
