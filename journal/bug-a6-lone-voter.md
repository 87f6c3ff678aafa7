# A6: A replaced lone voter founded an empty cluster

**How it showed.** In a cluster of two, or one that grew from one node, a new machine for the only voter founded a new
cluster, and the others joined it and deleted their replicas.

**Cause.** A replaced lone seed looked like a first start, and the others took any log for theirs.

**Fix.** `peers.toml` names the other nodes, and a lone seed founds only once they have all said that they know of no
cluster. It is a file of its own because the earlier program refuses unknown keys in `node.toml`. Without it the seed does
found, but the others ignore the new cluster and stop it within seconds of reaching it. An old disk is noticed by
`marks/held`. No command yet gets the documents out of the replicas when no log is left.

**Tests.** `a_replaced_lone_seed_founds_no_second_cluster`, `a_lone_seed_waits_for_its_peers_before_it_founds`,
`a_seed_and_a_new_node_are_told_of_the_nodes_that_are_no_seeds`.

**Cost.** A new cluster of two is founded only when both nodes run.

**Still open.** A cluster that an earlier program grew has no `peers.toml`. Its replaced seed has exactly the files of a first start, so it
founds and is ready until it is reached (`a_replaced_lone_seed_that_knows_no_peers_serves_nothing_before_it_meets_them`, expected to
fail). On real processes it then aborted with "this cluster state has forked from the log". The runbook's upgrade now has the file written by hand.
