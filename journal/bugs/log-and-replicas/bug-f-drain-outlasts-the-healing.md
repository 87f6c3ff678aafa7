# F: A drain outlasted the healing in one simulated run

**How it showed.** `tideline-sim 8030922 --scenario refused-drops` failed, one seed of 1,500. After the healing one of three nodes was still draining, so no collection of
three replicas could be made, and the refusal said so.

**Cause.** The scenario was wrong, as a log of each request and its answer shows. The drain of n3 was acknowledged at 2.4 s. Its end was due twice: at 5.1 s it was never sent, since the chosen node was
down, and the one of 5.7 s got `no_quorum`. So no end was ever acknowledged, and n3 was draining in every state from then on. Other runs lose an end too, but a drain waits until there is a collection.
This scenario makes collections of its own, which let the drain begin before the clients had made theirs.

**Fix.** After the healing, and only while the clients have no collection, the simulated operator asks again for the end of a drain that is still on. It doesn't if an end was acknowledged that had been sent after
every request to drain that node was answered. So a drain that outlasts such an end still fails the run. The faults, the seed and the limits are the same.

**Tests.** `a_dropped_collection_is_made_again_after_a_drain` runs the seed. `no_copy_of_an_acknowledged_drain_undoes_its_end` stages the other suspect, a late or repeated copy, which
[its ticket](bug-a8-refusal-is-final.md) stops from version 4. A drain that got `outcome_unknown`, or no answer, may still take effect later, as any command may.
An end that is sent through the same run of the same node voids it (`no_copy_of_an_unanswered_drain_undoes_an_end_that_was_sent_through_the_same_node`).

**Cost.** None: no node's code has changed.
