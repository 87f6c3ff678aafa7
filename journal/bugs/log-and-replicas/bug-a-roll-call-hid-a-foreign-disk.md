# A: A roll call didn't say that the missing node had a foreign disk

It was found in the fix for [the absent witness](bug-a-absent-witness.md), by 2 of the first 24 seeds of the scenario `foreign-disks`.

**How it showed.** A node without a vote got another cluster's folders, and the power failed. The voters said to start that node, which was
running, or to force a recovery. No node named the disk.

**Cause.** An answer for another cluster rightly counts as none, but only the wait for more voters mentioned such answers.

**Fix.** The wait for absent nodes names them too.

**Test.** `a_roll_call_names_the_follower_that_has_another_cluster_s_disk`.

**Cost.** None.
