# A day that was a number lost its time

**How it showed.** With `--date-numbers excel`, the day `37232` ignored `Time Sent` and `--time-zone`, and was 27 hours early.

**Found by** a model that tested imports and productions.

**Cause.** A number became a date by a path of its own, which didn't look at the time's column.

**Fix.** It is spelt out, and then read like any other date. Unix times are completed in the same way.

**Test.** `test_a_time_completes_a_day_that_is_a_number`.
