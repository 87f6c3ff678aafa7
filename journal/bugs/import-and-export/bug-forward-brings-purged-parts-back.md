# A forward brought parts of a purged message back

**How it showed.** The attached message was set aside, and its attachment went in. As `text/plain` all of it went in.

**Found by** a model that tested privilege and purges.

**Cause.** A part was tried by the outermost Message-ID and by its own.

**Fix.** The reader notes which attached message holds each part, and the Message-ID of a text that begins with headers. The import keeps both out. The former is judged before the sending, so a purge during the import still misses it.

**Test.** `test_a_forward_brings_back_no_part_of_a_purged_message`.
