# A pattern at a snapshot

A pattern is refused at any snapshot from before the last change of what it fits, and a fresh search gets none of those. A second site learns of its first site's changes by one number in each seal.
One backup seals all its collections as of one cluster state, so that the second site has a snapshot at which to search them together.

The options below were weighed on paper, and none was measured.

## At the first site

The state knew enough already: each name's last drop, each collection's last change of stage, and where it came from. A collection that is restored from its own cluster's archive needs no rule, since it
refuses the snapshots that it lacks and has the others as they were. One that was created later stays in the answer's list, and is empty.

To answer an old snapshot for the collections of then would need the dropped and closed ones' documents.

## At a second site

Its snapshots are the first site's numbers, so its own positions say nothing. It also never hears of a matter that came and went between two backups.

| option | why not |
|---|---|
| Serve a pattern only at the newest common snapshot | Each backup would end all paging by pattern. |
| A list of all names in the archive | It is exact, but is one more signed record, and goes stale under backups of named collections. |
| A number in the seal's gist | Each drop would give every idle collection a new backup. |
| **A number beside `through`, which a renewal carries** | Chosen. Any drop, restore, closing or opening at the first site ends the older snapshots of every pattern. |

The number can't say that a matter has yet to arrive. So a pattern omits one until the follower has begun to take it.

## One snapshot for a backup

With a seal from each collection's own moment, two busy matters never agree. To refuse until they do would refuse for ever, and to answer at the lower one goes back behind what the site has served.

To fetch all seals in one answer would make that as large as all their scopes' hash chains. Instead the command names its pass, and the node keeps the state that the pass first met.
A purge, a hold, a rotation or another node gives a newer seal, as before. The second site then refuses until the next backup.
