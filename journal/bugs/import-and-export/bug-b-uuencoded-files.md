# B: a uuencoded file was neither read nor marked

**How it showed.** A uuencoded file in a message was neither read nor marked.

**Cause.** The reader assumed a well-formed file.

**Fix.** Uuencoded files become attachments, numbered after the others.

**Test.** The cases `uuencoded` of `test_the_words_of_a_flawed_message_are_found` and `test_what_cannot_be_read_is_marked`.
