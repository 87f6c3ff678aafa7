# Purged mail without a Message-ID came back in other bytes

**How it showed.** A copy with another `Received` line went in.

**Found by** the model that cured the import.

**Cause.** Such a purge left only a hash of the old bytes.

**Fix.** It also leaves a hash of the sender, the date and the body's length. See [the forms of a message](../../forms-of-a-message.md). What 0.9.0 has purged stays open.

**Test.** `test_a_purged_message_without_a_message_id_stays_out_in_other_bytes_from_another_file`.

**Cost.** 12 bytes for each purged message. The hash confirms a guess at who wrote when, and how much.
