# Importing mail again emptied a text that another tool had extracted

**How it showed.** A PDF attachment got its text from a table, as the guide advises. The next import of its mailbox failed and advised `--replace`, which emptied that text.

**Found by** a model that tested imports and productions.

**Cause.** The record of an unread attachment has no text. But mail lists `text` among its columns, so that counted as an empty cell.

**Fix.** A record of mail speaks for its document's text only if it has one. A second tester lost the text of a decrypted message in the same way. So a record that is marked `text_missing` also leaves the text of a document that is marked so.

**Test.** `test_mail_that_comes_again_keeps_a_text_that_another_tool_has_extracted`.

**Cost.** `--replace` doesn't give such a document the words that a newer release reads in it. Delete it and bring it back for that. One search for each 1,000 such records.
