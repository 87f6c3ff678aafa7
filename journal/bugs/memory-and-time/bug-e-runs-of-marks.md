# E: a long run of combining marks took 26 times its size

**How it showed.** An acknowledged text of 19 MB, one letter and its marks, took nodes of 512 MiB to 515. Nine `like`
searches of such a keyword of 23 MB took them to 709.

**The cause.** Normalization sorts each run of marks, so each of its stages holds the whole run. No estimate counted that.

**The fix.** `memory_for_marks` finds such runs by looking at each KiB of a text, which in real text ends at the first
character or two. Indexing, `like` and highlights reserve that memory first. No token changes.

**The test.** `a_write_reserves_the_memory_for_a_long_run_of_combining_marks` and
`like_and_highlights_reserve_the_memory_for_a_long_run_of_combining_marks`.

**The cost.** A small node refuses such a write or search. One run is still normalized in one step, of about a second
for 10 MB.
