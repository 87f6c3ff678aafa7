# A: The last voter refused its own marks after a crash right after the last removal

**How it showed.** A cluster below version 4 shrank to one voter. That voter compacted its log and was killed, both before its next mark. It then said for good that the log doesn't fit its marks, until it was forced.
No release had this bug.

**Found by** a tester of [the cure for foreign logs](bug-a-earlier-programs-fence-for-a-foreign-log.md), which brought it.

**Cause.** A lone voter's `founded` must have the last change of members but one. If a snapshot hides that change, the last is taken in its place. But the store recorded a change only when the next arrived, and the mark comes up to a second later.

**Fix.** Before a snapshot with a single voter is saved, its change of members is recorded in `founded`. A snapshot holds only what is committed. To record it at the purge would be too late, since a new snapshot
hides the earlier change as well. To skip the check would let a compacted foreign log through.

**Test.** `the_last_voter_goes_on_alone_if_it_compacts_its_log_right_after_the_others_have_left`.

**Cost.** At most one more small write for each change of members. If an earlier program compacts and is killed in that second, and the node is upgraded before it runs again, it still waits. Start it once with the earlier program, or force it.
