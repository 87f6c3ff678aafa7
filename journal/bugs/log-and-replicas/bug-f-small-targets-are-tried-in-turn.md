# F: Targets that were too small could be tried in turn for ever

**How it showed.** It was found by reading [the fix for full targets](bug-f-move-to-a-full-disk.md).

**Cause.** It takes some seconds to learn that a copy doesn't fit, and that was forgotten after thirty. With five such nodes that the planner prefers, the first was
tried again before a node with room was reached.

**Fix.** The pause grows with the number of nodes that have refused the shard, up to ten minutes.

**Test.** `nodes_that_are_too_small_for_a_copy_do_not_hide_the_next_one_for_ever`.

**Cost.** Room that is made on one of many full nodes may be noticed that much later.
