# A: A cluster of two stopped for good when its voter's disk was lost

**How it showed.** Every shard had a replica on both nodes, but after n1's disk was emptied no request was served again, even by force. A cluster that had
shrunk to two had two voters, but needed force for one empty disk, though nothing was lost.

**Cause.** Only n1 held the log. And a recovery demanded that the empty logs be fewer than half, where it is enough that they are no majority.

**Fix.** A new cluster of two has two seeds, and a lone voter gives a vote to a second node. Every commit is then on both disks, and either node recovers from
the other with no operator. A drained one of two gives its vote up. A copy of the log on a node without a vote would have cost no availability, but could lack the last
acknowledged writes. The leader plans the voters and earlier programs already run with two, so this needs no new version.

**Tests.** `a_cluster_of_two_outlasts_the_loss_of_either_disk_or_machine`, `an_old_disk_and_an_empty_one_stop_a_cluster_of_two`,
`one_of_two_voters_gives_up_its_vote_when_it_is_drained`, `test_a_cluster_of_two_outlasts_either_machine`.
Two tests of cancellation paused the node of a pair that had no vote, to get a search stuck. They now pause the fourth of four, and assert the same.

**Cost.** A cluster of two answers nothing while either node is down, also during its upgrade. Before, searches went on without n2, and so did writes to shards that n2 didn't hold.
Each commit waits for both disks. A second node that is added gets its vote a few seconds after it is ready, and until then the log has one copy.
