# A collection got too few replicas because nodes had yet to join

**How it showed.** A cluster of one seed and two more nodes was asked for a collection while those two were down or slow to join. It got one replica, and nothing said so.

**Found by** a model that read the journal.

**Cause.** The default counted the nodes that had joined, after [a wait of three seconds](bug-g-collection-before-all-have-joined.md) for those that answered.

**Fix.** The default also counts the nodes of the configuration that have neither joined nor been removed. If too few have joined for that number, the request gets the retryable `no_quorum`, which names the others.

**Test.** `a_new_collection_gets_no_fewer_replicas_because_nodes_have_yet_to_join`, and on processes `test_a_collection_waits_for_the_nodes_that_its_replicas_need`.

**Cost.** While fewer than three nodes have joined and a configured one never starts, a creation must name its number of replicas. A node that no configuration names can't be counted before it joins.
