# A force carried out a drop or a purge that only the surviving voter had

**How it showed.** A leader was cut off with a drop in its log, which ended with `outcome_unknown`. The other voters went on without it, and acknowledged a hold on the collection. Their disks were then lost.
The force dropped the collection, before an admin could place the hold again. A purge went the same way.

**Found by** a model that tested the operator's tools, by reading. It was then staged in the log's tests, and without the hold on three real nodes.

**Cause.** A forced leader commits all that its log has. The server refuses drops and purges until the holds are confirmed, but these were in the log already.

**Fix.** From cluster version 6, a leader first commits an `Intend` with a copy of the command, and only then appends the command itself. Every later leader proposes the intended commands before any other.
So if any log has the command, the lost stretch has carried it out too, before any hold of its own. If the forced log has only the intent, `BeginLineage` voids that.

Cutting the forced log before its first doubtful drop would need no new command. But a survivor can't tell which of its last entries were acknowledged, so that would lose writes which a force now keeps.

**Test.** `a_force_destroys_nothing_that_the_lost_stretch_has_put_under_a_hold` cuts the leader off at each step.

**Cost.** With several voters, a drop or a purge takes two rounds of the log, and so do the writes that are sent to the leader with it. One that ends with `outcome_unknown` may take effect a second after the log has resumed.
