# B: An export's receipts held values of an omitted attribute

It was found in the fix of [B14](bug-b14-omitted-attribute-in-sort.md).

**Cause.** The receipts are signed and can't be changed, and that of each later page holds the value at which it began.

**Fix.** Such an export is refused if it needs a second page.

**Test.** `test_the_receipts_of_an_export_hold_no_value_of_an_omitted_attribute` and
`test_no_receipt_of_an_export_holds_a_value_of_an_omitted_field`.

**Cost.** An export that is sorted by an omitted attribute must fit in one page.
