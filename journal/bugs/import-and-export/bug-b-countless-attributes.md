# B: a tag with countless attributes stalled the import

It was found beside [B18](bug-b18-mail-exhausts-memory.md).

**How it showed.** A message of about 2 MB was still being read after 25 seconds.

**Cause.** The library takes quadratic time over a tag's attributes.

**Fix.** Such a tag is now broken off and marked.

**Test.** `test_a_tag_with_countless_attributes_is_broken_off_and_marked`.
