# B: of two Parquet columns with one name, the last won

**How it showed.** Only the last of the two was imported.

**Fix.** Repeated names are refused.

**Test.** `test_two_columns_of_parquet_with_one_name_are_refused`.
