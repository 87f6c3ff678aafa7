# A closed collection is a drop that keeps its record

Closing moves a collection's record out of the map that replicas and the planner read. Opening gives it a new id and fills it as a restore does.
The command drives both, and a node can run the same code against its own routes.

## The problem

Idle matters kept three replicas for good. Backup, drop and restore did the job by hand, but a hold forbade the drop, nothing read the archive back, and the restore
lost the snapshots between the backup and the drop, the uid, and the record of seals.

## Where a closed collection lives

| option | what is wrong with it |
|---|---|
| In place, with no shards | About forty callers divide by the number of shards or index them. Each that forgot the state would panic or answer with no hits. The map is also copied for every command. |
| In place, with shards that have no replicas | The planner would repair them. A node that slept through a closing and an opening would find its old folder under a live name, ahead of the log, and quarantine it. |
| Drop it, and keep a stub | A drop marks the name as having had an earlier life, which refuses undated requests and old snapshots for good. |
| **A second map, and a new id on opening** | Chosen. A look-up by name fails with `closed` unless it asks for closed ones, so new code is safe by default. Replication sees a drop and a creation, which it knew already. |

The id had two meanings: where the replicas begin, and when the collection was made. `made_at` now has the second. Idempotency keys are hashed with the id, and the
*ancestors* of release 0.6.0's restores turned out to be just what carries them over.

While it opens, the collection keeps its last write and chain, and the progress is a field of its own. Reusing those two fields, as a restore does, would have left the log without the chain to check against.

## Who reads the archive

A job in the cluster would need every node to reach the archive, and its own recovery. The command needs neither: each step is repeatable, and it keeps nothing.
For HTTP and Python a node runs the command's code with a client whose requests go straight to its router. That was forty lines, and each step passes the same checks and audit.

The check for a data folder is the command's, by the files in each parent of the real path. Comparing paths on the nodes would miss links and mounts, and refuse a like path on another machine.

## A wrong guess

"A backup refuses another history" seemed to protect the files. It doesn't protect them from a *continuation*: a trial restore elsewhere that purges a document and backs up rewrites the runs, and the
first cluster can then never open its matter. So the ending names the cluster, and others leave the backup alone.

## Not built

A cluster that gets a closed collection from an archive doesn't get its idempotency keys, which matter for a day after its last write.
