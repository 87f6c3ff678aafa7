# B: A key with a filter is refused some honest resumes

**How it shows.** Someone hides a document from the key after its import has stopped. The resume is then refused if one of its next records equals a document that nobody has touched. If a write was lost and the witness itself is hidden,
a key that sees everything is refused too. Nothing is written. 0.5.0 refuses every resume after such a mark.

**Found by** a tester of [the cure that lets most of them through](bug-b-resume-refused-after-a-tag.md).

**Cause.** The last run's snapshot is closed to the key, so it can't see whether another import gave the document that content.

**Not fixed.** The list of versions could clear most of these, but it leaves out what is hidden from the key, and a wrong guess would remove tags. That was not built.

**Test.** `test_a_key_with_a_filter_resumes_although_a_record_repeats_its_document` was expected to fail. A later cure made it pass.
