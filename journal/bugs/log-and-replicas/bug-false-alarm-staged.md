# The false alarm of a lost log, staged

**How it showed.** A healthy cluster under load [said that its log had lost changes](../../checks-of-the-promises.md). The cure in 56fd54b3 came from reading.

**Found by** the check of the promises.

**Cause.** The leader commits entries 1 and 2, and is slow to apply them. A follower applies both, and sends a copy of the slow commit 1. The copy shares that entry, and was answered as soon as the leader had applied it.
So the reply came from position 1, to a node that had seen 2.

**Fix.** Nothing more was needed: such a copy waits for a confirmation, as a read does.

**Test.** `a_leader_that_applies_late_gives_the_sender_of_a_copy_no_cause_for_an_alarm` holds up the leader's state machine between the two entries, and gives the reply to the sender's check. It runs in one process.
