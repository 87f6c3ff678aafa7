# A zone in a column's name was overlooked

**How it showed.** `Date Sent UTC` was shifted by the record's `Time Zone`, and `Date Sent (UTC-05:00)` was read as UTC. `Time Sent (UTC)` gave `Date Sent` no time.

**Found by** a model that tested import and export.

**Cause.** Only 13 names of zones were known there, and a record had one zone for all its dates. A spreadsheet's count of days ignored even that.

**Fix.** Each date looks at its own column's name and at its time's first. UTC, an offset and a place count. A mere name is refused.

**Test.** `test_a_zone_in_the_name_of_a_column_counts_for_that_column` and `test_the_bare_name_of_a_zone_in_that_of_a_column_is_refused`.
