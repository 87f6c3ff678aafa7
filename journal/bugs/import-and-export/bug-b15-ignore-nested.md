# B15: `--ignore` kept nested attributes

**How it showed.** `--ignore tags` imported the tags of an exported JSONL file.

**Cause.** Ignored fields were dropped before `attributes` was unpacked.

**Fix.** They are dropped afterwards too.

**Test.** `test_an_ignored_attribute_is_left_out_also_where_it_is_nested` in `tests/test_import_loses_nothing.py`.

**Cost.** None.
