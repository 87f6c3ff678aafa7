# F: A drain outlasts the healing in one simulated run

**How it showed.** `tideline-sim 8030922 --scenario refused-drops` failed, one seed of 1,500. After the healing one of three nodes was still draining, so no collection of
three replicas could be made, and the refusal said so.

**Cause,** not confirmed. The simulation ends a drain without waiting to hear whether that worked, and this scenario makes collections late in a run. The refusal is then right,
and the scenario is wrong. It has not been ruled out that a late copy of the drain overtook its end.

**Not fixed.** No cure has been tried yet.

**Test.** `a_dropped_collection_is_made_again_after_a_drain` is expected to fail.
