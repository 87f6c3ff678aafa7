# B: a byte order mark hid the first header

**How it showed.** An .eml with a byte order mark lost its first header.

**Cause.** The reader assumed a well-formed file.

**Fix.** The mark is passed over.

**Test.** `test_a_byte_order_mark_hides_no_header`.
