# B8: text without a usable charset was garbled

**How it showed.** UTF-16 and Windows-1252 attachments got U+FFFD in place of letters, unmarked.

**Cause.** Whatever named no known charset was taken for UTF-8.

**Fix.** A byte order mark, the part's charset, a `meta` element and the bytes themselves are tried in that order, and
headers with raw bytes are decoded too. Bad bytes, or a guess other than Unicode or Windows-1252, set `text_missing`.

**Test.** `test_text_without_a_usable_charset_is_decoded` in `tests/test_import_loses_nothing.py`.

**Cost.** A new dependency, chardetng. A few messages are marked though they were read rightly.
