# B7: flawed MIME was left encoded

**How it showed.** A missing closing boundary or a footer left base64 as the text, and some attachments vanished.

**Cause.** At a flaw the library falls back to the raw bytes, or stops. It also takes a boundary in the middle of a line
for one.

**Fix.** The library now reads only the values of headers. `mime.rs` cuts the parts, and `transfer.rs` decodes them
leniently. Text outside all parts is kept, and what stays encoded is marked. Sound messages keep their attachments'
numbers.

**Test.** `test_the_words_of_a_flawed_message_are_found` and `test_what_cannot_be_read_is_marked` in
`tests/test_import_loses_nothing.py`.

**Cost.** About 350 lines of our own. The tutorial's mail has 6,244 documents instead of 6,296, mostly because undecoded
bodies had counted as attachments.
