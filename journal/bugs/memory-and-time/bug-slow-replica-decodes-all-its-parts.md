# A slow replica filled its memory with parts that waited to be indexed

A model that tested peak traffic found it.

**How it showed.** In a bulk load, a node that ran for 45% of the time reserved up to 1,400 of its 1,536 MiB, where its peers had under
200. Small writes to another collection got `memory_full`.

**Cause.** A node let in an eighth of its limit in encoded parts, and decoded each at once, which takes up to seven times as much.
Each lagging replica also fetched and decoded eight parts ahead. And small writes shared every limit with the load.

**Fix.** Parts wait while they are still encoded, until the decoded ones take less than an eighth of the limit. Writes of over a megabyte
have a line of their own. All replicas of a node share one such limit for reading ahead. Writes under 64 KiB have their own
limits on the coordinator, on the way to a peer and on the replica. On disk, [the budget for backlogs](../../one-budget-for-backlogs.md) bounds the parts.

Refusing a part once the decoded ones are at their limit would have been simpler. But the replica would then fetch it from a peer,
which is more work for the node that is behind.

**Test.** `a_slow_replica_decodes_a_bounded_share_of_its_parts_and_takes_other_writes`.

**Cost.** A part that waits looks for room every 5 ms. A flood of small writes beside a load may hold twice as much as before.
