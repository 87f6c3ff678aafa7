# B: a repeat doubled an attachment

It was found in the fix of [B2](bug-b2-custodians-merged.md).

**How it showed.** An attachment that an older version had numbered otherwise was doubled.

**Fix.** It is set aside as a bad record.

**Test.** `test_an_attachment_that_an_older_version_numbered_otherwise_is_not_doubled`.
