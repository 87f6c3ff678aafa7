# What no node can notice when machines go back, and what that costs

**How it showed.** These cases are open, each with a test that is expected to fail:

| case | the honest history that looks the same | test |
|---|---|---|
| Every machine goes back whole, and the later writes are missing | A power cut at that earlier moment | `machines_that_all_go_back_to_before_a_node_joined_serve_nothing_while_it_is_away` |
| A former lone voter goes back with its `peers.toml`, and is cut off | A restart of the cluster of one | `a_former_lone_voter_that_goes_back_with_its_configuration_serves_nothing_while_it_is_cut_off` |
| All seeds go back to before their first start, and found a second cluster | Their first start | `seeds_that_all_go_back_to_before_their_first_start_found_no_second_cluster` |
| Voters that restart together wait for a dead node | None: here it is the rollback that looks the same | `voters_that_restart_together_serve_although_another_node_is_dead` |

**Found by** models that checked the promises.

**Cause.** A node decides by its files and by the messages that reach it. In each of the first three rows, both are the same as in the honest history. So a rule that refuses the one refuses the other.
Only the clock differs, and a long outage moves that too.

**Fix.** What could be told apart now is: voters [wait for the nodes of their configuration](bug-former-lone-voter-serves-alone.md). We weighed these cures for the rest, and built none:

- An operator confirms every start of all voters, or every founding. That closes the rows, but no single node would outlast a reboot unattended, and every script that sets up several seeds would hang.
  A script that gave the confirmation itself would give it to the copies too.
- Clients send the highest snapshot that they have seen. That helps only once such a client calls, and no client has a number for a hold or a revocation.
- The voters go on without a dead node once a majority of each shard has answered. That [loses holds and revocations](bug-going-on-by-itself-loses-a-write.md), which only the dead node may know of.

**Cost.** A node that still has the later writes keeps them in all these cases, for a salvage.
