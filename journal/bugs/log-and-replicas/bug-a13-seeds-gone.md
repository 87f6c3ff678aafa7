# A13: Nodes could not join once the seeds were gone

**How it showed.** After the founding machines had been removed, a restarted follower or a new node never became ready.

**Cause.** A starting node asked only the seeds.

**Fix.** A node also asks the nodes in [the marks](../../../docs/explanation/safety/voters.md#the-marks) and in its `peers.toml`,
and the leader tells silent nodes who votes.

**Tests.** `nodes_find_their_cluster_when_the_seeds_are_gone`.

**Cost.** The leader calls up to 16 silent nodes every three seconds.
