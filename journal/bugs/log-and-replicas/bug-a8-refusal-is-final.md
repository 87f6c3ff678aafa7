# A8: A refused purge or drop could still be carried out

**How it showed.** A drop got 409 under a legal hold. The hold was released, and a late copy of the drop, which had been stuck
on another route to the leader, then destroyed the collection. Any refusal whose reason can go away had this flaw.

**Cause.** The sender returned the first route's outcome, and the log remembered only writes that had succeeded.

**Fix.** From version 4, `Log::commit` wraps every command in `Command::Once`, with a ticket that is new for each sending. The voters
remember each ticket's outcome while its sender may be waiting, and ignore the ticket afterwards. The client's idempotency key
has no part in this, so a refused write can be sent again. Before version 4, a refusal becomes `outcome_unknown` if another
try is still on its way. The simulation then showed that the network's own repeats are enough, so before version 4 the log's
refusal of a drop, a purge, a removal or a write to a full queue is always `outcome_unknown`. The node checks the first three
itself before it sends anything, so clients still get their 409.

**Tests.** `consensus/tests/cluster/late_copies.rs`, and the simulation's scenario `refused-drops`.

**Cost.** About 80 bytes in each entry of the log. Voters keep the last outcomes of 16 starts of each node.

A refusal [that is given before the log](bug-a8-refusal-before-the-log.md) needed a cure of its own.
