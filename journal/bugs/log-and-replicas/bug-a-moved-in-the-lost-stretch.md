# A: After a force, the new copies of a shard that had moved were deleted

**How it showed.** After a force, nodes deleted the new copies of a shard that had moved in the lost stretch.

**Cause.** "The log doesn't name it" was taken for "it was dropped, moved or never committed".

**Fix.** Such a replica is [marked and kept](bug-a-unexplained-data.md), and the runbook has a step that copies it back.

**Test.** That step is taken by `test_a_shard_that_moved_in_the_lost_stretch_comes_back_from_where_it_is_kept`.
