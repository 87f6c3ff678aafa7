# The excerpt for `a NOT W/2 b` shows the occurrence that the search rules out

**Found by** a model that looked for other examples of faults that 0.9.0 had cured.

**How it showed.** A search that passes over a footer's `privileged and confidential` showed that very footer.

**Cause.** The left side of `NOT W/n` was taken for a word that is asked for by itself.

**Fix.** Both sides are followed in the same pass, and an occurrence is held back until no right side can still rule it out. `verify` also accepts an excerpt that was chosen by the old rule.

**Tests.** `the_anchor_of_an_exclusion_starts_an_occurrence_that_is_not_ruled_out`, against a slow twin, and `test_an_excerpt_shows_no_occurrence_that_the_search_rules_out`

**Cost.** Such a search reads each hit's text up to the first occurrence that counts.
