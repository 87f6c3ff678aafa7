# A long number was rounded into a keyword

**How it showed.** With `--kind tracking=keyword`, two JSON numbers of 22 digits became one value.

**Found by** a model that tested import and export.

**Cause.** They were parsed as floats, and those were printed.

**Fix.** A keyword gets the number as its line has it. A decimal of Parquet that no float holds is refused, and a 32-bit float gains no digits.

**Test.** `test_a_keyword_keeps_all_digits_of_a_number` and `test_a_number_of_parquet_gains_and_loses_no_digits`.
