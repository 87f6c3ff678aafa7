# The migration to version 4

A cluster below version 4 is migrated once, while it is stopped: every voter's log is replaced by a snapshot of the best one, whose state has version 4 and an id.
The migration adds no entry and draws no number, so the same folders always give the same result, and the cure for a crash is to run it again.
It compares whole logs, marks and replicas before it changes anything, which is what running nodes tried to do with samples and votes.

## The problem

Until `c7f73982` every cluster began nameless, and nodes of 0.1 and 0.2 could be upgraded in place. So a running voter had to decide whether another
nameless log was its own cluster's. That took about 650 lines in `consensus`, which sampled 48 entries of each log and counted verdicts, and four of the
README's 22 known issues came from it. The question is hard only because the nodes are running: logs move, answers are missing, and older programs
can't be asked. With the cluster stopped it is a comparison of files.

## What a migrated log is

| option | outcome |
|---|---|
| Append a naming entry in a new term, on every voter. | Rejected. Old entries and their gates would stay live on followers, and a second attempt would have to recognise the first one's entry as one that it may discard. |
| One snapshot at a new position, under another file name, with a drawn id. A digest of each folder guards the plan. | This was the first design. It needs a saved plan in every folder, a state for "applied but never started", and a way to undo a plan. |
| **A snapshot at the best log's last entry, with the id and the version set in place.** | Chosen. It is an ordinary compacted log, so `consensus` needs no code to open it, and a folder that was migrated before a crash is just another log that fits. |

The price is that two states exist for one position, one with the id and one without. They never meet, since a node refuses to start on the old one.
That is also why the entries behind the snapshot must go: a follower that replayed them would arrive at the old state. The file `migrating` keeps a node
from starting between those two writes.

The last entries of the best log may never have been committed. Committing them is what Raft would have done had that node been elected, and their parts
were on a majority before they were proposed. If the best log has an id already, and only some folders lack it, the others keep their logs. The snapshot
then stops at the entry that gave the id, because a later one might still be overwritten.

The state gets version 4 and not 5. It then rises by the same command as in a rolling upgrade, so the rules of version 5 have one beginning and not two.

## Where the id comes from

I first meant to draw it. But then a second plan must find the first one's id in some folder, and a foreign folder of a named cluster looks just like that.

Every program since 0.1 registers a random signing key in a cluster's first moments, and keeps all such keys in the state for good. So the first of them has
been the cluster's name all along, and the id is its hash. The same fact tells two logs apart, even if they have been compacted until they share no entry.

Two copies of one cluster get the same id, as copies of a named cluster have. Their first reigns differ.

## What is checked

| check | what it catches |
|---|---|
| All logs have the same first signer. | Another cluster's log, whether it is ahead or behind. |
| Every voter of the best log is there, in both sets if they were being changed. Fewer than a majority have lost their logs. | A committed entry that the best log lacks. |
| Entries with the same term and index are the same, and whatever a snapshot or a mark knows to be committed is in the best log. Most voters have reached its snapshot. | A copy of the cluster that went its own way, and voters that have all gone back. |
| A checkpoint that ends at a write which the log still lists has that write's hash chain. | Foreign replicas, and a log that has gone back. |
| A data folder with content has something that the log names. A node that the log has left behind needs only its signing key. | Foreign data that contradicts nothing. |
| Every committed write is in some checkpoint or part, if all of its shard's nodes are there. | Folders that were left out or emptied. |

`apply` runs the checks of one folder again, in place of comparing a digest. That needs no second rule for a node that was absent from the plan, and a
folder that has only caught up meanwhile is not refused.

The fifth check was not in the design. Without it a non-voter's foreign data passes if its checkpoints are older than the last trimmed write, or if its collection's
number is that of one which was dropped. My first version excused a node with the right signing key whenever it was behind on the shards *in its folder*. For a folder
with only dropped shards that is vacuously true, and the test of all pairs of fixtures found 12 such mixtures. It now has to be behind on all that the log has placed on it.

One case still passes: a node that the log has left behind, with its own marks and with another cluster's data that ends before the trimmed writes. That
can't be told from its own old data. The node replaces it with copies from its peers, as it would have done with its own, and serves none of it.

I also took any part of a collection that the log doesn't know for a contradiction. Then a healthy cluster was refused: a forced recovery had given up a collection,
and its parts were still in a file that was in use. After a force such parts are now allowed, and the fixture `bcd56c1-forced` has some. A replica of such a collection is still refused.

There is no flag to force a migration. Each refusal has a cure that loses nothing, or else is a loss that the old program's own recovery must accept.

## Releases 0.3.0 to 0.5.0

They offer the same versions as 0.6.0, so the handshake can't keep them out of a rolling upgrade.

| option | outcome |
|---|---|
| Refuse a peer that doesn't answer a request which only 0.6.0 knows. | Rejected. It is new code for old programs, and it reads a meaning into silence: a slow 0.6.0 node would be refused too. |
| **Let them take part.** | Chosen. They speak version 4, and a request that they drop counts as unanswered. Their folders have an id, so a stop of the whole cluster upgrades them without a migration. |

The upgrade and rollback under load, and the upgrade amid faults, pass from `f55e34cb` and `4adcdcd1` too. The suite builds only 0.6.0, and has a killed cluster of each of the others.

## Tests and figures

`scripts/make-cluster-fixture` made 15 clusters of four nodes with the real earlier programs, 1.1 MB in all. Nine are below version 4.
To catch a change of voters halfway, it pauses two nodes between the leader's two steps, and a test asserts that those logs really end with two sets of voters.

I expected every cluster of 0.6.0 to open as it is, and the first fixture didn't. It was filled and stopped within a second, before its fourth node had recorded the id. That node is
refused, and the migration gives it the id and leaves the others alone. The fixture is kept as `stopped-at-once`.

| trial | result |
|---|---|
| A crash at every disk operation of every node, as a kill and as a loss of power, on the nine old clusters | The second run gives the same files, byte for byte, and no node would start in between. |
| `serve` killed by `strace` at each rename, unlink, write and sync of its migration, on two single-node fixtures | 50 kills. Every receipt reran. |
| Each other fixture's n2 or n4, with or without its marks, put into each old cluster | All are refused by name, and no file changes. |
| 37 frozen copies of five-node clusters, taken during fault runs of `005fbfd` and of an upgrade from `bcd56c1`, with wiped, damaged and old disks | None is refused. Each gives the same snapshots, counts and hits as when 0.6.0 opens the same copy. |
| Some nodes migrated, and then the old program started on all, for 12 s (five cases) | 0.1 and 0.2 stop or wait. 0.6.0 waits, or spreads the migrated log. After a second migration nothing is missing. |
| Three replicas of 156,000 documents, 292 MB each, and 6,000 idempotency keys | 1.0 to 1.1 s of CPU and 71 MB for the one command. One `inspect` takes 0.3 to 0.4 s and writes 2.5 MB, and `plan` takes 0.07 s. |

The last row is three runs of the development build on a busy AMD EPYC (Zen 5). Its cost is that of reading each replica once, which every start does too.

The logs record the nodes' addresses, so each fixture has its own ports on a loopback address of its own.

## A cluster that was killed in its first moment

Killing old clusters 10 to 50 ms after their first start found two hangs. A log with only its first entry needed no migration, but its seeds had marked their founding and so made no id.
A log with an election and no command was migrated to a snapshot at position 0, which a node takes for no state at all. Neither holds any data, so both are now refused, with the advice to run the old program once.
