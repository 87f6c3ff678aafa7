# A collection that was opened during drains had one replica

Seed 270130073 of `closings` ended with no intact replica of three shards. We suspected readiness, or the simulation's rule that a disk may be lost once the last
one's node is ready. Both were right, and the fault was in the product.

## The cause

An opening gave each shard as many replicas as there were nodes that were not draining. That was meant for a cluster that had shrunk. In the run, two of three nodes were draining,
so the collection opened on node 1 alone, and took writes there, while its description said three replicas. Node 1 was killed before the planner's additions had copied anything, and then lost its disk.
The other nodes were ready, rightly: a node owes nothing for a replica that is still being added. The archive had only the writes from before the closing.

A creation, a restore and a split all refuse in that state. The opening had a rule of its own.

## The cure

Drains no longer count. A shard gets the collection's replicas, or one on each node if the cluster has fewer, and draining nodes make up the number.

Refusing, as a creation does, would have been as safe. But a matter that had stayed open would have kept its replicas on those nodes, and served. So it is the same cluster
either way, and nobody has to end a drain to read a matter.

The simulation met this once in thousands of seeds, because it took the loss of just that disk. Its client now counts the replicas after each step of the collection's life.
