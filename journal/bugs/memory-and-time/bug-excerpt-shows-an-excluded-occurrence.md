# The excerpt for `a NOT W/2 b` shows the occurrence that the search rules out

**Found by** a model that looked for other examples of faults that 0.9.0 had cured.

**Cause.** `highlight/focus.rs` follows `W/n` and `PRE/n`, but takes the left side of `NOT W/n` for a word that is asked for by itself.

**Open.** No cure was tried yet. One must hold an occurrence back until its right side can no longer follow, and `verify` must go on accepting saved excerpts that were chosen by today's rule.

**Test.** `test_an_excerpt_shows_no_occurrence_that_the_search_rules_out` is expected to fail.
