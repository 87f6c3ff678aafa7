# F: A cluster below version 4 waits for good after a power cut just after a drain (open)

**How it shows.** `tideline-sim 13045717 --scenario refused-drops` fails, one seed of 105,000. Node 2 of three is drained in the cluster's first second, and 160 ms later all lose power.
They then wait for `more voters`, and say that node 2's disk doesn't fit the others'. That seed fails on 0.5.0 too.

**Found by** the simulation.

**Cause.** It is not confirmed. The cluster has no name yet, so its voters compare their logs, and the power cut probably came during the change of voters.

**Not fixed,** and no cure was tried. Nor have we tried whether a force ends the wait.

**Test.** There is none but that seed.
