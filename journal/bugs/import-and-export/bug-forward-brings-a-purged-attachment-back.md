# A plain forward, and a saved message in an export, brought a purged attachment back

**Found by** a model that tested the clients.

**How it showed.** A mail program's default forward attaches the file again, and went in without a word. So did an exported text attachment that was a whole saved message.

**Cause.** Only enclosing and enclosed messages counted as a record's own, and only the reader of mailboxes looked into texts.

**Fix.** An attachment is doubted if its message cites one that has had an attachment purged, unless that one's family still has its content. The node reads the Message-IDs of a saved message from its text, and doubts one that has none.

The replies themselves come in. Doubting them would stop every thread that a clawback touches, although the stored ones stay.

**Tests.** `test_a_plain_forward_brings_no_purged_attachment_back`, `test_a_saved_message_in_an_export_is_known_by_its_message_id`, `test_an_imported_export_brings_nothing_purged_back_in_a_saved_message`

**Cost.** New attachments in such a thread need `--bring-back-untraceable`, even a logo, if that was purged too. So does an exported saved message without a Message-ID, after any purge of mail.
