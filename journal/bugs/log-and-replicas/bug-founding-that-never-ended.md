# A founding of 32 nodes that did not end

**How it showed.** [One start](../../a-quarter-billion.md) founded no cluster in 125 s. Its logs were lost.

**Found by** a benchmark.

**Cause.** A founding waits for every seed and every node in `peers.toml`, since any of them may remember an earlier cluster. So one process of the 32 that dies at its start gives just this, even if it is no seed.
That this is what happened then can't be shown.

**Fix.** None. The wait is needed, `status` names the node, and the founding ends once that runs.

**Test.** `a_founding_names_the_one_node_of_32_that_died_at_its_start_and_ends_once_it_runs`.
