# Purges of kept data

A node that keeps replicas and parts of a lost history erases purged documents from them, if their uid is the collection's.
It rewrites them in place without that content, so their hash chains and all other documents stay.
It then tells the log how far it has got, and `erasing` stops naming it.

## The problem

Kept files may be the last copy of acknowledged writes, so a purge could not delete them. Nor could it rewrite them, since a collection's number may mean
another collection in a lost history. `erasing` named the node until an operator had deleted the files.

## Options

| question | option | verdict |
|---|---|---|
| How is a kept replica erased? | Rewrite it as archive runs | A second format to salvage and rebuild from. Not built. |
| | Apply a real purge to it | All of the machinery is there, but the replica gains a write that no log has. It could never match its own log again. |
| | Replace the content by tombstones, without a purge | Chosen. Restores already make such rows, and views refuse them. |
| Which purges apply? | All that name the id | A document that was purged, and written again in the lost stretch, would lose an acknowledged version. That is how a redaction is done. |
| | Those since the data was set aside | A node that was away during the purge would keep the content. |
| | Those that the lost history lacks | Chosen. A kept replica has its own list of purges. For parts, the node stores the reigns of the lost history beside them, and the log says where it parts from those. |

The live replicas are asked for all purges, even those that found nothing to erase, since the document may exist only in the lost history.

## Parts from before version 5

They have no notes, so one that a start finds without a commit may be acknowledged. They go to the file `parts/0000000000000000`, and the same code erases from it, by the collection's number.
A name that ends in `.kept` would raise an alarm on a node that goes back to 0.6.0, and a name that 0.6.0 ignores would escape its purges. Number 0 is an ordinary file to it.

At first nothing was erased from that file below version 5, since the log can't be told how far an erasure has got. A purge then never ended in a half-upgraded cluster.
Now the node's replicas hold back their reports of a purge until it has reached the file.

## What went wrong

In 5 of the first 300 seeds of `lost-log`, a salvage withheld an acknowledged document that had been written again after a purge. The slowest replica had the part but not its note.
A part without a note may be an old write that was sent again, so that node erased it, and the salvage preferred the copy with more erased. It now reads the fuller copy, and lets the histories say which purges count.

One seed in several thousand more (71038124, at commit 057c969a) had no fuller copy. A document was purged and written again. A further write to it was committed, never acknowledged, and lost with the log.
Its note was on one disk and its part on another, whose node erased it because of the old purge. The salvage put the two together, took the erased change for the sign of a purge, and withheld the acknowledged version before it.

| option | verdict |
|---|---|
| Spare a part that was made after the purge, even without its note | It may be a resend of the purged content. Not built. |
| Let no erased change replace a version in another history | It misses a lost write at the end of the only history. Not built. |
| Leave out every erased change that no known purge explains | With stale disks, the erasure may be the only sign of a purge. Not built. |
| Leave it out if the id has been purged, all those purges came before the write, and no disk has the part beside its note | Chosen. The old purges then explain the erasure. The salvage names the write and the id as missing, as it does for a part that no disk has. |

An acknowledged write has its part beside its note on a majority, so it is never left out. A later commit changed the seed's draws, so two tests in `kept.rs` stage the case and its opposite instead.

## What is not reached

Data of a collection that the log doesn't have, kept data without a uid, and a replica that is damaged or still trying to match the log. The node then stays in `erasing`.
Drops don't reach kept data, since the log forgets a dropped collection's uid.
