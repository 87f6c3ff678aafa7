# B14: An omitted attribute was exported in `sort`

**How it showed.** A JSONL export that was sorted by the reviewers' own coding held that coding, although it was omitted.

**Cause.** Only a hit's `attributes` were narrowed, in the command and in the console.

**Fix.** Both leave `sort` out unless its attribute is exported. The receipts are signed and can't be changed, and that of each later
page holds the value at which it began. So such an export is refused if it needs a second page.

**Tests.** `test_an_export_that_is_sorted_by_an_omitted_attribute_does_not_hold_its_values`,
`test_the_receipts_of_an_export_hold_no_value_of_an_omitted_attribute`, and their twins for the console.

**Cost.** An export that is sorted by an omitted attribute must fit in one page.
