# Salvage of parts from before the notes

Once a shard has reached version 5, a part without a note replaces no confirmed write. A purge in a part of 0.5.0 or earlier counts, unless the shard has reached version 5.
What the latest history wrote after repeating a lost purge comes out.

## How we knew

We ran real nodes under writers that own their ids and resend each write until it is answered. We killed the nodes, salvaged them, and compared the output with the writers' records.
On data of version 5 alone, no document was wrong in any run. Three things were wrong elsewhere.

**An old resend undid later writes,** in 5 of 8 rolling upgrades from 0.6.0. A resend stores a new part, which never gets a commit. The upgraded node keeps that part for good,
since it looks like a write whose commit was lost. Its `follows` is late, so salvage put the old text over the newer one, and exited with 0.

| option | verdict |
|---|---|
| Never apply a part without a note | A stopped folder of 0.6.0 would have its last 20 seconds only among the doubts. |
| Skip a change that repeats a confirmed one | It misses refused writes, and drops a real repeat, such as a tag that was set, cleared and set again. |
| Apply nothing from the file of unconfirmed parts | It gives up the new documents whose commits were lost just before an upgrade. |
| **After version 5, apply only to ids without a confirmed write** | Chosen. Every id of a resend has one. An edit whose commit was lost at version 4 is then only listed. |

**Purged text came out,** in 5 of 10 runs on folders of 0.5.0 and bcd56c1 in which 15% of the requests were purges. Their parts have no `follows`, so they passed for older than any saved purge
of their ids, and their changes were left out. That included a second purge, and so the version between the two purges was written. The salvage of 0.6.0 had this right.
Now such a purge withholds the id. It may be the saved purge itself, and then a document that was written afterwards is withheld needlessly, and listed.

**A redacted copy was withheld.** The runbook has the operator repeat a purge that the log lost. The new history still lacks the first purge, so whatever it wrote to that id afterwards counted as purged.
But if the latest history has a purge of its own, its version came after both.

## A wrong guess

We took purged text in the files of parts for a leak, since `erasing` was empty. Those files are cleared a few seconds later, as the guide says.
