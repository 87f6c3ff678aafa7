# `status` said that any zone can be lost during an outage

**How it showed.** Two of three zones were down. `/v1/cluster` called every node alive, and `tideline_zones_indispensable` was 0.

**Found by** a model that tested the operator's tools.

**Cause.** They went by the leader's last announcement, however old.

**Fix.** `Log::zone_losses` is the one source, and without a recent announcement it finds no zone dispensable. `/v1/cluster` then asks the nodes who is alive.

**Test.** `test_no_zone_can_be_lost_during_an_outage`.

**Cost.** Without a leader, `/v1/cluster` can take a second.
