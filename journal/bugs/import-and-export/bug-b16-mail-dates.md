# B16: mail dates were misread

**How it showed.** `PM`, `GMT-0600` and `23:14 EST` gave a wrong `sent`, and 31 February became 3 March.

**Cause.** The library passes over what it doesn't understand.

**Fix.** `mail_date.rs` reads those forms, and gives no date unless it understands the whole header, apart from comments
and words after a numeric offset.

**Test.** `test_a_date_is_right_or_absent` in `tests/test_import_loses_nothing.py`.

**Cost.** 80 of the tutorial's messages have no date, where 65 had none. Most of the new ones have a zone such as
`+-0500`.
