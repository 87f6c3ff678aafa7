# B14: An omitted attribute was exported in `sort`

**How it showed.** A JSONL export that was sorted by the reviewers' own coding held that coding, although it was omitted.

**Cause.** Only a hit's `attributes` were narrowed, in the command and in the console.

**Fix.** Both leave `sort` out unless its attribute is exported.

**Tests.** `test_an_export_that_is_sorted_by_an_omitted_attribute_does_not_hold_its_values`, and its twin for the console.
