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

## What is not reached

Data of a collection that the log doesn't have, kept data without a uid, and a replica that is damaged or still trying to match the log. The node then stays in `erasing`.
Drops don't reach kept data, since the log forgets a dropped collection's uid.
