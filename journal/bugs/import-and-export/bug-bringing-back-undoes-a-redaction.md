# Bringing deleted mail back undid its redaction

**How it showed.** During an upgrade, or with a key from which an earlier version was hidden, `--bring-back deleted` wrote the original text.

**Found by** a model that tested privilege and purges.

**Cause.** If the first version was unknown, fields were kept only under `replace`, but a deleted document is written without that.

**Fix.** They are kept for a deleted document too.

**Test.** `test_bringing_deleted_mail_back_undoes_no_redaction`.
