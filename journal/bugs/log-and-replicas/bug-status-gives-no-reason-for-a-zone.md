# `status` showed a node with a frozen disk as merely `up`

**How it showed.** It said that two zones can't be lost, and nothing in it said why.

**Found by** a model that tested the operator's tools.

**Cause.** The verdict counted failing and full nodes, but `/v1/cluster` didn't say which those are.

**Fix.** Each node there has `disk_failing` and `full`, from the same source as the verdict. `status` adds them to its state.

**Test.** `test_only_its_own_zone_can_be_lost_while_a_disk_fails`, and those for a hung volume and a full node beside it.
