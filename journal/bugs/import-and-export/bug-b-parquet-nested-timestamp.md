# B: a nested timestamp in Parquet became an integer

**How it showed.** A nested timestamp in nanoseconds became an integer.

**Cause.** Only the types of top-level columns were looked at.

**Fix.** Types are followed into groups and lists.

**Test.** `test_a_nested_timestamp_in_nanoseconds_is_a_date`.
