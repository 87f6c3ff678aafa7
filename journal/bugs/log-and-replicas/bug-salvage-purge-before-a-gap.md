# A salvage gave purged content from behind a gap

**How it showed.** In seed 160269020 of `splits-and-lost-log`, a salvage listed a purged version as `forked`.

**Cause.** A noted write of a lost split followed writes that no disk had. The salvage put it on the longest earlier checkpoint, which was the forced history's and held the purge.
So the write seemed to have come after that purge.

**Cure.** A purge before a gap counts only if every history has it.

**Test.** `a_salvage_gives_no_purged_content_from_behind_a_gap`
