# A salvage goes by the uid and the hash chain

A salvage tells collections apart by their uids. It joins the generations of a shard where their hash chains agree, whichever generation has the earlier writes. It ranks histories by a lineage that was recorded when they were set aside.

## The problem

Testers made it leave out acknowledged documents in three ways, and give purged text in a fourth. Each time it had guessed: the collection from its number, the order of the generations from their size, and a checkpoint's age from its node's.
An earlier cure had only broken a tie between two halves of one history.

## Joining the generations

A note names the link of its shard's hash chain that it follows. That shard's checkpoint may never have existed, or may have been deleted.

| option | verdict |
|---|---|
| Divide the generations from the oldest on | By reading, it mends a child without a checkpoint only while the parent is there. |
| Attach a note to whichever history has the last write before its number | It needs no more reading, but hides a true gap, and picks blindly among the histories that forces leave. |
| Record the given-up positions beside the data | Exact for forces, but no existing disk has them. |
| **Compute the shard's chain from all overlapping shards** | Chosen. A link is explained only if its hash comes out, so a wrong choice of files can only leave a gap. |

The chain is computed from the files of one lineage and all later ones, and then from those of each alone, until all links are explained. That happens only for a shard with such a link.

## How it was checked

`a_salvage_equals_the_model_after_any_story` makes 30 random steps: writes, patches, purges, splits, cancellations, dead nodes, closings and up to three forces. After each it compares a salvage with a model.
The old code failed it within six seeds. Of the first 66 seeds, one failed on the new code, for [a bug in rebuilding](bugs/log-and-replicas/bug-lost-split-with-an-empty-child.md).
A search of the disks at each story's end then found [a leak](bugs/archives-and-purges/bug-purge-misses-an-unfinished-copy.md) in 3 of 68.
The stories end where a force loses an opening, and never go back to a log from before an earlier force.
