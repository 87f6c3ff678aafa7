# A: After a force that lost a purge, replicas waited for each other for good

**How it showed.** All replicas of a shard stayed `rejoining` with "no peer in reach has a copy", although every peer was up. Nothing was lost, and restarts cured it.

**Found by** a tester of the operator's tools, once in about 80 forces.

**Cause.** Kept files that a lost purge has touched are used only once every peer has said that it has no copy. Two replicas heard that at the same moment. Each noted that it was rebuilding,
set its files aside, and began a new attempt. A replica that is rebuilding gives its peers no definite answer. So each remembered its earlier, fruitless search for untouched files, and ended the attempt without taking the note back.

**Fix.** A new search forgets the last one. An attempt that was cut short is therefore followed by a search, which takes the note back if it finds nothing.
The replica does not remember that its peers had no copy: one of them may since have begun to rebuild from untouched files, which are better.

**Test.** `replicas_that_begin_to_rebuild_together_after_a_lost_purge_do_not_wait_for_each_other`.

**Cost.** In this race, the kept files are read once more.
