# A: A later copy of an abandoned log replaced the earlier one

**How it showed.** It was found by reading [the copy that running voters keep](bug-a-running-voters-keep-no-copy.md), and then staged on the store. The first copy, which may be
all that is left of a history, was overwritten if the voter then set its log aside, or kept another copy after a restart. By then the log may be the other history's.

**Cause.** Every copy had the same name, and only the process remembered that it had made one.

**Fix.** A copy takes the first name that is free: `log/journal.abandoned`, then `log/journal.2.abandoned`, and so on. The snapshot is copied first, so that a failed try uses up no name.

**Test.** `no_copy_of_an_abandoned_log_replaces_an_earlier_one`.

**Cost.** Each copy takes room until an operator deletes it.
