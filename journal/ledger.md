# The ledger: state, not events

The replicated state lists, for each shard, the writes that some replica may still lack, and replicas catch up against
that state and not against the log's records. The log can therefore be compacted however far behind a replica is. Each
command quotes enough of the state that a late duplicate of it does nothing.

**Problem.** The log gains 17 million records a day at the target, 1,000 nodes follow it, and any of
them may have been away for a week. Any command may reach the log twice, or after its sender died.

**Replicas reconcile against state.** The ledger holds, for each shard, the writes that some replica
may still lack. A replica compares itself with that and closes the gap. The alternative, replaying log
records, would tie compaction of the log to the slowest replica and need a second path for one that
fell behind it. We did not build it. The price is a queue in the ledger, copied when a shard changes:
80 bytes a write, normally at most one checkpoint's worth, and 4,096 while a replica is dead.

**Duplicates.** Going through the commands one by one, asking what a copy that arrives a minute late
would do, turned up more than the design had listed:

| late duplicate of | would | so it quotes |
|---|---|---|
| a registration | displace the running node's incarnation | the incarnation that it replaces |
| a creation | bring back a dropped collection | a position, compared with the name's last drop |
| a drop | drop the successor | the collection's id |
| a move | undo a later move | the position of the last placement |
| a report | end a move onto a node that has since deleted its copy | the position that gave it the shard |
| a tick | shorten the life of keys | its count |
| a commit, after its key expired | apply twice | nothing: a key is kept until its commit has expired too |

**Expiry is by the ledger's position, not the record's.** The obvious rule compares a commit's own log
index with its expiry. But refused commands lengthen the log and are never sent to followers, so after
enough of them every coordinator would compute an expiry that has passed, and each refusal would make
it worse. The rule uses the position of the last command that took effect, which all nodes see alike.

**Thresholds travel in commands.** How much of a queue to keep is a field of each report, and a part's
expiry a field of its commit. As settings of the ledger, two nodes configured differently would diverge.

**Keys** are kept by the hour, 40 bytes each before the tree's overhead, so that a snapshot of the log
shares all but the newest hour. At the target that is about 0.7 GB of payload on each voter and in each
snapshot. That figure is arithmetic; we have not run a day of writes.

**Default shards:** one for each node, from 4 to 32. This is a judgement, not a measurement. With 4 shards
each, 1,000 collections on three nodes were created, written and searched in 13 s on a busy machine.
