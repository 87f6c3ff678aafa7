# B4: an unclosed quote swallowed the rest of a CSV file

**How it showed.** 1,000 rows became 2, and privileged rows became the text of another.

**Cause.** The CSV library accepts any misuse of quotes, and ends a field at the end of the file.

**Fix.** Each row's bytes are checked as they were written. That also catches an open quote that a later row's quote
seems to close. A faulty row of one line is a bad record, and one of several lines ends the import.

**Test.** `test_an_unclosed_quote_swallows_no_rows` in `tests/test_import_loses_nothing.py`.

**Cost.** A row such as `"say "hi" now"`, which used to lose its quotes unseen, is now a bad record.
