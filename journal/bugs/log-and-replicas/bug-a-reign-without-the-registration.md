# A: A node deleted the parts of a start that the log had lost

**How it showed.** A log went back to just before a node's registration, and the marks with it. The node had taken a write in the first ten seconds
of that start. It took the log for its own, and deleted the write's part. No release had this bug.

**Cause.** [The rule of the same reign](bug-a-disk-of-many-starts-ago.md). A new leader's first entry is no command, so its reign begins one
position later. At the position of the lost registration the log still seemed to be in the old reign.

**Fix.** The reign counts only if the log knows a later start of the node, since nothing else makes it forget one.

**Test.** `a_log_that_ends_just_before_a_registration_explains_nothing_of_that_start`.

**Cost.** None.
