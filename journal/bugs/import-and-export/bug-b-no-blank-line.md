# B: a missing blank line hid the first paragraph

**How it showed.** An .eml with no blank line after its headers lost its first paragraph.

**Cause.** The reader assumed a well-formed file.

**Fix.** The body begins at the first line that is no header.

**Test.** The case `no blank line` of `test_the_words_of_a_flawed_message_are_found`.
