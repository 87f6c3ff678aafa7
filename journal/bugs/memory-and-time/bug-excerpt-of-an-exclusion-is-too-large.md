# The excerpt for `NOT W/n` is `too_large`, or shows what a nested proximity rules out

**How it showed.** With 60 terms `name NOT W/5 the` and one text of 8 MB, a node of 512 MiB that used 50 refused the page. 0.9.0 answered it. And once in 444,300 random cases, the excerpt showed an occurrence that was ruled out.

**Found by.** A model that tested the search path.

**Cause.** 64 bytes were reserved for each occurrence of either side, whether it was kept or not. A right side that is itself a proximity did keep all its ends. Of those in reach it took the start of the earliest, although a later end can have an earlier start.

**Fix.** The queues reserve their real size. Ends are dropped once they are out of reach, or a newer one starts no later, and the least start counts.

**Test.** `what_an_exclusion_keeps_does_not_grow_with_the_text`, and `a_nested_proximity_rules_out_by_its_longest_occurrences` against the slow twin.

**Cost.** None.
