# A returning voter was sent more keys than its memory held

A model that tested the core found it.

**How it showed.** While a voter of 128 MiB was down, two of 1 GiB accepted 4,000 loads with large kept answers. It then needed 184 MiB
at every start. A small node that was given a vote passed its limit in the same way.

**Cause.** The leader heeded only what running voters said of themselves, and snapshots reserved nothing.

**Fix.** From version 8 the log has each node's memory limit. The leader refuses new keys once they take a quarter of a voter that is smaller
than itself, and gives no vote to a node with less room than that. A voter refuses a snapshot of over half its limit, and says so in its log.
Making or installing one is charged, so other work leaves it room.

Voters as large as the leader are left to its own check, which measures its process. A fixed quarter for them too would refuse writes that fit today.

The first try told the log the limit half a second after the start. The find's script stopped the node sooner, so a node now tells it before it is ready.

**Tests.** `small_voters.rs` of the log's tests.

**Cost.** A voter whose limit was lowered too far stays behind until the limit is raised, or the keys have expired.
