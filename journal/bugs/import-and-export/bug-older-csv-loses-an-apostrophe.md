# A CSV export of 0.7.0 lost an apostrophe on import

**How it showed.** A line `'-three` of a text came back as `-three`, and the id `a;'=b` as `a;=b`.

**Found by** a model that read the fix of [formulas after a semicolon](bug-formula-after-a-semicolon.md).

**Cause.** That release guards only the start of a cell, and a file didn't show which guards it has.

**Fix.** An export now has no quotes around `rank`, which is the same to any reader of CSV. With those quotes it is of 0.7.0, or was saved anew by a program such as R. Its signed list tells which. Without that, a cell with two readings is refused until `--cells` decides. A spreadsheet saves the exports of both releases with the same bytes, so there every possible guard is still taken off.

**Test.** `test_a_csv_with_guards_only_at_the_start_of_its_cells_keeps_its_apostrophes`.
