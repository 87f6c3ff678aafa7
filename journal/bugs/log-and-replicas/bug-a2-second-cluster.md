# A2: Replaced seeds founded a second cluster

**How it showed.** The seeds' votes moved away and their machines were replaced one at a time. After a power cut they
founded an empty cluster.

**Cause.** Only voters recorded that the cluster exists, and a starting node knew only the seeds.

**Fix.** Every node keeps [the marks](../../../docs/explanation/safety/voters.md#the-marks), with the voters and their addresses,
and is not ready until it has.

**Tests.** `seeds_that_were_replaced_as_followers_found_no_second_cluster`.

**Cost.** Every node replaces one small file, with two syncs, each second while the log grows. An idle node writes nothing.
