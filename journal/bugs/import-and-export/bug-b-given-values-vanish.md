# B: A range index, a repeated column and a repeated nested key vanished

**How it showed.** Three inputs lost values without an error. `import` of Parquet and `upload` of an Arrow table dropped a named index of evenly spaced integers.
`upload` kept only the last of two columns with one name. `import` of JSONL kept only the last of two equal keys within `attributes`.

**Found by** a tester of the clients.

**Cause.** pandas stores such an index only as a range in its metadata, which nothing read. In the other cases, rows became maps before anything looked at their names.

**Fix.** All three are refused. The index is not rebuilt from its range, because Arrow keeps that metadata when a table is sorted, and documents would then get each other's values.
A DataFrame's index was also left out if a column had its name. Now it is refused if their values differ.

**Test.** `test_an_index_that_differs_from_the_column_of_its_name_is_refused`,
`test_a_named_index_that_parquet_has_only_as_a_range_is_refused`, `test_a_named_index_that_arrow_has_only_as_a_range_is_refused`, `test_two_columns_with_one_name_are_refused`,
and a case of `test_a_bad_record_is_named_by_file_and_line`.

**Cost.** Such a file must be written again with `index=True`, or imported with `--ignore`. A line of JSONL that has `attributes` is parsed twice.
