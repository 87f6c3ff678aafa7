# Purged mail came back under other names of its columns

**Found by** a model that tested the clients.

**How it showed.** It did so if a load file's column was `MessageID`, if `from` had become a list, and if `--rename` had moved `sent` and `message_id`.

**Cause.** The purge and the load read three attributes by their exact names and kinds.

**Fix.** Every usual name of a Message-ID leaves the same hash, and a list counts. A purge also leaves a hash of the envelope as the headers in the text have it, which no flag can rename. The stored forms of a message are sought in every attribute of dates and keywords.

**Tests.** `test_a_message_id_counts_under_each_name_of_its_column`, `test_purged_mail_stays_out_whatever_has_become_of_its_attributes`

**Cost.** Eight more bytes for each purged message, which confirm a joint guess at its sender, date, recipients and two lengths. A load file's Message-ID under an unusual name still needs `--rename`.
