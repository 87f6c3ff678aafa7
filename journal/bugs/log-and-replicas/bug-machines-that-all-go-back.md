# What no node can notice when machines go back

**How it showed.** In each case below, nodes serve without an acknowledged write, or serve another cluster's.

**Found by** models that checked the promises.

**Cause.** A node decides by its files, its clock and the messages that reach it. Each case has a twin in which all three are the same, and in which the nodes must serve with no operator.
Whatever they do in the one they do in the other, so no cure exists.

| the case | its twin | the test that is expected to fail |
|---|---|---|
| All machines are copied at noon, take writes, and start from the copies at midnight. A node that joined meanwhile is away. | The power is cut at noon, and returns at midnight. | `machines_that_all_go_back_to_before_a_node_joined_serve_nothing_while_it_is_away` |
| The only node is copied at noon, with its configuration. The cluster grows. At midnight that node starts from the copy, and no other reaches it. | The only node is off from noon to midnight. | `a_former_lone_voter_that_goes_back_with_its_configuration_serves_nothing_while_it_is_cut_off` |
| `cluster init` runs at noon, and the machines are copied. They serve, and start from the copies at half past. | They first start at half past. | `seeds_that_all_go_back_to_before_their_first_start_found_no_second_cluster` |
| Clusters A and B are founded from one read-only configuration. The only voter of A starts with both folders of B. | The only voter of B is moved to that machine. | `test_a_node_refuses_the_folders_of_another_cluster_that_its_configuration_founded` |

**Fix.** What can be told apart is. Voters [wait for the nodes of their configuration](bug-former-lone-voter-serves-alone.md), a permit to found [grows old](bug-seeds-found-a-second-cluster.md),
and a configuration that can be written [records its cluster](bug-two-clusters-of-one-configuration.md). Each further cure needs an input that a node doesn't have:

- **An operator confirms every start of all voters.** No single node would outlast a reboot unattended. A script that gave the confirmation would give it to the copies too.
- **The files' inodes and times of change.** A snapshot of a disk keeps them. They do differ after `cp`, but just as much when current folders are moved to a new disk, which must work.
- **The machine's id.** It is part of an image, and differs after an honest move.
- **Clients send the highest snapshot that they have seen.** The first client to call may have seen none, and no client has a number for a hold or a revocation.
- **A witness outside the cluster,** such as the archive. It would have to hear of each commit before the acknowledgement, and so be one more node. A node of the roll that is never put back does that today.

**Cost.** A node that still has the later writes keeps them in all these cases, for a salvage.
