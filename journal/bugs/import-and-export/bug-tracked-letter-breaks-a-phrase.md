# A tracked letter took a word out of its phrase

**Found by** a model that tested the clients.

**How it showed.** `pri<ins>c</ins>e fixing` was stored as `pri c e fixing`, so the phrase missed it, which 0.9.0 had found. Also, HTML mail without a Message-ID that 0.9.0 had imported came back after its purge.

**Cause.** The cure for joined words parted them in place, and put their other readings at the end without their neighbours. That also changed the body's length, by which such mail is known.

**Fix.** The text begins with just what 0.9.0 read. After a `⁂` follows all that is new: the fields of forms, and the passage around each such word as it reads after the changes, before them, and parted. The length counts only what is before that sign.

Keeping the final reading in place would look better. But then every import would have to compute a second length, and an export of 0.9.0 would still not match a later purge.

**Tests.** `test_each_reading_of_a_word_keeps_its_neighbours`, `test_html_mail_that_0_9_has_read_stays_out_after_its_purge`

**Cost.** About 1,000 bytes are repeated up to three times for each such word, unless they overlap. A distance of over 500 bytes is found only in the first reading.
