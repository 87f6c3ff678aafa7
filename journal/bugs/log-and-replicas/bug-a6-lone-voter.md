# A6: A replaced lone voter founded an empty cluster

**How it showed.** In a cluster of two, or one that grew from one node, a new machine for the only voter founded a new
cluster, and the others joined it and deleted their replicas.

**Cause.** A replaced lone seed looked like a first start, and the others took any log for theirs.

**Fix.** `peers.toml` names the other nodes, and a lone seed founds only once they have all said that they know of no
cluster. It is a file of its own because the earlier program refuses unknown keys in `node.toml`. Without it, as in every
cluster of that program, the seed listens for two seconds, and waits if a node takes it for a voter. That also saves a seed that goes back
whole to before the cluster grew, which used to serve its old state and then abort. If no node calls, the seed does
found, but the others ignore the new cluster and stop it within seconds of reaching it, even after it has restarted.
A seed that went on alone [refuses as soon as another voter calls](bug-a-seed-that-went-on-alone.md). An old disk is noticed by
`marks/held`. When no log is left, [`salvage`](bug-a-documents-only-in-replicas.md) gets the documents out of the replicas.

**Tests.** `a_replaced_lone_seed_founds_no_second_cluster`, `a_lone_seed_waits_for_its_peers_before_it_founds`,
`a_seed_and_a_new_node_are_told_of_the_nodes_that_are_no_seeds`, `a_seed_that_has_forgotten_that_its_cluster_grew_rejoins_it`,
`a_replaced_lone_seed_that_knows_of_no_peer_founds_nothing_while_one_calls`, `a_second_cluster_is_stopped_even_if_its_lone_seed_has_restarted`.

**Cost.** A new cluster of two is founded only when both nodes run. The only node of a cluster starts two seconds later.

A seed without `peers.toml` that no node reached still founded a cluster. [That was cured later](bug-a-replaced-seed.md).
