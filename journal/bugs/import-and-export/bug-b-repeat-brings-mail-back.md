# B: a repeat brought back deleted and purged mail

It was found in the fix of [B2](bug-b2-custodians-merged.md).

**How it showed.** A repeat brought back deleted and purged mail.

**Fix.** It asked the preview of a purge which ids had a document, and sets those aside unless `--bring-back` is given. A key
that may not ask was refused if it gave `--repeat` or the collection had had a purge. With `--set custodian=` alone it was
let through until it met mail that was there, or it could have added no second custodian. [That
gap](bug-b-deleted-mail-and-write-keys.md) has since been closed.

**Test.** `test_mail_that_was_removed_comes_back_only_if_that_is_asked_for`.

**Cost.** A request in the audit log for each batch.
