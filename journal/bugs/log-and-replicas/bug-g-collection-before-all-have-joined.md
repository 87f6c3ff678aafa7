# G: A collection was planned before all nodes had joined

**How it showed.** In a recorded fault run, a collection with five replicas was refused as an `invalid_request`, a quarter of a second after five new nodes had started.

**Cause.** Each node adds itself to the cluster state once the log works, and the fifth was 100 ms behind. With the default of three replicas, the same race would have
made a collection with one or two, and said nothing.

**Fix.** A creation first waits up to three seconds for the nodes that its configuration names, if they answer and have neither joined nor been removed.
Refusing until they had joined would let one dead seed block all creations. Putting the seeds into the first entries would miss the other nodes, and change the founding.
A node that the configuration doesn't name, or that takes longer, is still not counted.

**Test.** `a_new_cluster_waits_for_the_nodes_that_are_about_to_join_but_not_for_ever`.
