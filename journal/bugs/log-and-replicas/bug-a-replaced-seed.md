# A: Replaced seeds served an empty cluster while the other nodes were away

**How it showed.** A machine replaced a lone seed that had no `peers.toml`, no node reached it within two seconds, and it was ready
with no collections. Three seeds that were all replaced did the same even with a `peers.toml`, which only a lone seed waited for.

**Cause.** A seed took the absence of marks, and silence, for proof that there was no cluster.

**Fix.** Founding takes a permission, the file `marks/may-found`. Whatever makes a cluster's folder writes it for the seeds, and the node deletes
it once the cluster exists. It lies among the marks, so a machine that has only the configuration lacks it, and so does every folder of an earlier
program. Force doesn't replace it. `tideline serve` needs none, since it never has another node. The cluster's folder keeps the file when the
nodes run elsewhere, so seeds of any number now also wait for the nodes of their `peers.toml`, which `cluster add` keeps up to date there.

`voter/listen.rs` stays, for a lone seed that goes back whole, permission and all, to before there were other nodes.

**Tests.** `a_replaced_lone_seed_that_knows_no_peers_serves_nothing_before_it_meets_them` and
`a_replaced_lone_seed_that_knows_of_no_peer_founds_nothing_while_all_are_away`, which were expected to fail;
`seeds_that_are_all_replaced_found_nothing_while_the_other_nodes_are_away`; `test_a_lone_seed_on_a_new_machine_founds_a_cluster_only_if_it_is_permitted`.

**Cost.** A new cluster whose folders were written by hand, or by an earlier program and never started, needs that file made. A new cluster
is founded only once the newest eight of the nodes that are no seeds run too.
