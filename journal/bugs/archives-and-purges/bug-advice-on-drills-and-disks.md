# Two refusals gave wrong advice

**How it showed.** A repeated `promote --all` told a site that 0.9.0 had really promoted to drop a drill's copies. A hold on a matter that was closed on the other disk advised `--takes-turns`, which had been given.

**Found by** a model that tested the operator's tools.

**Cause.** The first took a guess for a fact. The second shared its words with a backup that names the archive.

**Fix.** The first names both cases, and the second asks for the other disk.

**Test.** `test_a_repeated_promotion_of_0_9_is_not_taken_for_a_drill` and `test_a_hold_on_a_matter_of_the_other_disk_asks_for_that_disk`.

**Cost.** None.
