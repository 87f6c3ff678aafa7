# A message was split within its Content-Length

**How it showed.** A message had raw mail pasted into it, and a true length. It was split at the pasted envelope, unless all messages around it had lengths too.

**Found by** a model that tested the fix of [a split inside an attachment](bug-split-inside-an-attachment.md).

**Cause.** A stale length can end right before a later envelope by chance, and gives the same bytes. The reader always chose that reading.

**Fix.** Such a message is a bad record, until `--content-lengths right` or `--content-lengths stale` decides. A length that ends anywhere else is plainly stale, and needs no flag.

**Test.** `test_an_envelope_within_the_announced_length_begins_no_message`, `test_a_stale_length_swallows_no_message` and `test_a_stale_length_that_ends_within_a_message_is_no_doubt`.
