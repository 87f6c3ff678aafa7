# A date took the wrong zone, or lost its time

**How it showed.** `Time Sent (UTC)` gave its zone to a complete local `Date Sent`. `Time Sent (GMT)` gave `Date Sent (UTC)` no time.

**Found by** a model that tested import and export.

**Cause.** The time's zone counted whether or not the time did. Zones were compared by their spelling.

**Fix.** The time's zone counts only for a date that has that time. Zones are compared once they are read.

**Test.** `test_the_zone_of_an_unused_time_moves_no_date` and `test_a_time_in_gmt_completes_a_day_in_utc`.

**Cost.** None.
