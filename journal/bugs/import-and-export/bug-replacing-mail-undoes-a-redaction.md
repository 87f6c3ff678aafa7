# Importing mail again undid a redaction, and kept garbled texts

**How it showed.** The upgrade step `import --create --replace` wrote the original over a redacted text, and named nothing. It also left the old text of partly read mail, as unchanged.

**Found by** a model that played a firm's year.

**Cause.** `text_missing` was taken to show who had written a text.

**Fix.** [The load keeps and names](../../the-load-keeps-purged-mail-out.md#redactions) each field that differs from the id's first version.

**Test.** `test_replacing_mail_undoes_no_redaction_and_names_it`, `test_replacing_mail_renews_a_text_that_was_only_partly_read`.

**Cost.** The shard reads the first version of each id that has several.
