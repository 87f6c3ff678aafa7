# A follower refused closings after its nodes' upgrade

**How it showed.** A `restore --follow` that had taken a backup on nodes of 0.9.0 said "Upgrade them first" for each closing until it was restarted.

**Found by** a model that tested the operator's tools.

**Cause.** It remembered their first answer for good.

**Fix.** It remembers only that they are new enough.

**Test.** `test_a_running_follower_takes_closings_once_its_nodes_are_upgraded`.

**Cost.** One more request for each backup that nodes of 0.9.0 take.
