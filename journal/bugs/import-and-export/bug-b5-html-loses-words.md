# B5: HTML mail lost words

**How it showed.** Words were glued across `div`, `td` and `li`, and all after `--->` or an unclosed `head` was dropped.

**Cause.** The mail library's reduction of HTML knows few elements and no rules for errors.

**Fix.** The text now comes from the tokenizer of html5ever. Blocks and cells keep words apart. A comment, script or
style that never ends marks the document with `text_missing`.

**Test.** `test_the_words_of_a_flawed_message_are_found` in `tests/test_import_loses_nothing.py`.
`tests/test_real_mail.py` compares the tutorial's 6,046 messages with Python's `email` and Chromium. 28 still differ,
and it lists them: in 22 the charset is guessed and marked, and in 6 the others read noise or glue words.

**Cost.** A new dependency.
