# UTF-8 under an older label was garbled unmarked

**How it showed.** Mail in UTF-8 that named ISO-8859-15, or had a stale `meta`, was stored as garbage.

**Found by** a model that tested the clients.

**Cause.** The bytes were weighed only against three labels, and every byte fits a charset of one byte.

**Fix.** They are weighed against every label, and a doubt sets `text_missing`.

**Test.** `test_utf_8_under_an_older_label_is_read_or_marked`.
