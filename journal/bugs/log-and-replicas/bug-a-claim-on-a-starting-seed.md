# A: A foreign disk made a restarting seed stop its own cluster

**How it showed.** In one of the first 200 seeds of the scenario `foreign-disks`, a cluster had grown from one seed, and its second node got
another cluster's folders. The seed restarted, and from then on every node said that node 2 had seen lost changes. Only force helped,
although nothing was lost. Release 0.3.0 has the same code.

**Cause.** A lone seed that no other node has joined objects when a node of another cluster claims it, since it has probably
[founded a second cluster](bug-a6-lone-voter.md). It looked for other nodes in its cluster state, which is empty while it recovers.

**Fix.** It judges a claim only once it has the state of a confirmed leader. Claims are repeated every three seconds.

**Test.** `a_foreign_disk_does_not_make_a_restarting_seed_take_its_cluster_for_a_second_one`.

**Cost.** None.
