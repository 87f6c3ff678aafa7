# A `!=` on a boolean hid a later mark from an export

**Found by** a model that tested exports and packages.

**How it showed.** `export --where 'legal_advice!=true'` had a document that got that value after the snapshot. Without the condition, or with `--withhold`, the export stopped.

**Cause.** Both flags cleared both values of the boolean, but only `--withhold` is checked again at the end.

**Fix.** A `!=` clears only the other value.

**Test.** `test_a_value_that_a_condition_excludes_is_still_a_later_mark`.
