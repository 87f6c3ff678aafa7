# A new leader ended the wait for the rest of a zone

**How it showed.** A zone went silent, one of its nodes returned, and the leader was restarted. The other node's replicas were rebuilt after a lone node's wait.

**Found by** a model that tested the operator's tools.

**Cause.** Only the leader knew which nodes had gone silent with their zone.

**Fix.** Its announcements name them, as they do the lengths of silences, and every node keeps that.

**Test.** `test_a_node_that_went_silent_with_its_zone_is_waited_for_by_the_next_leader_too`.

**Cost.** An optional field in each announcement.
