# B: A mailbox that ended in a colon took in the next one's first message

It was found in the fix of [a pasted envelope](bug-b-pasted-envelope-loses-words.md).

**How it showed.** After `cat a b`, where `a` ended in `Please sign here: ` or `Signature: ` without a line feed, the first message of `b` became text of the last of `a`, with no warning.

**Cause.** An envelope after a colon was always taken for pasted text, or for the value of a header. But the bytes can be either.

**Fix.** Such a message is a bad record, which says how to settle it. The envelope is still text within a part, or if its headers name no author. One after a header's name with a hyphen [was cured later](bug-b-mailbox-ends-in-a-quoting-mark.md).

**Tests.** `test_a_mailbox_that_ends_in_a_colon_takes_in_no_other_message` and `test_mail_that_is_pasted_into_a_part_after_a_colon_is_text`.
One case of `test_an_envelope_pasted_into_a_plain_message_loses_no_words` had asked for the silent join, and now has no author.
Its old input is in `test_mail_pasted_into_a_plain_message_after_a_colon_is_set_aside_by_name`.

**Cost.** A message without parts is set aside if raw mail is pasted into it on the same line as a colon.
