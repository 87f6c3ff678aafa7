# Five hosts in three zones stopped when the zone with three of them was lost

**How it showed.** Every request got `no_quorum`, although each shard had two live replicas. With one host fewer in that zone, the cluster went on.

**Found by** a model that tested the operator's tools.

**Cause.** The number of voters followed from the number of nodes alone.

**Fix.** If two of three zones have one node each, the planner takes votes from the third until it has one. Five vote again once a small zone has a second node.

**Test.** `no_one_of_three_zones_keeps_most_of_the_votes`.

**Cost.** Such a cluster survives the loss of any one zone, and no longer that of any two hosts.
That holds from ten nodes on too. Five voted there at first, but any five of them give the large zone a majority, and the loss of a zone then stopped the cluster.
As with any three voters, one that stays down after a power cut then takes a force, where five needed only `go-on-without`. No set of voters gives both. We chose to outlast the single fault.
