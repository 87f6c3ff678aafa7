# Flaws that leave valid HTML or a valid invitation lost words unmarked

**How it showed.** A comment that was left open ended with the next one, and an open quote with an inch sign. `C:\notes` in an invitation lost its `n`. Inline PGP, and an attachment that Apple Mail keeps elsewhere, passed for read.

**Found by** a model that read the documents for open bugs, and by a model that tested import and export.

**Cause.** Only flaws that leave invalid markup were looked for.

**Fix.** Each of these is marked: a comment within a comment, a `>` in an attribute that never has one, and a drive's letter before `\n`. A closed comment or a title is not, since a reader doesn't see those either.

**Test.** `test_mail_with_words_that_were_not_read_is_marked`.
