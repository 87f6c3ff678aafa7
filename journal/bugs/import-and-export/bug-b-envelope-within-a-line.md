# B: An envelope at the end of a line joined two messages

**How it showed.** After `cat a b`, where `a` lacked its last line feed, the first message of `b` became part of the text of the last of `a`, with no warning.

**Cause.** An envelope was looked for only at the start of a line.

**Fix.** One at the end of a line begins a message too, if the headers of mail follow and it is not quoted. Where that is doubtful the message is a bad record.
The new message is numbered `7.2` after message 7, so every other keeps its id. A repeat names a document that an older version joined.

**Tests.** `test_an_envelope_at_the_end_of_a_line_begins_a_message`, `test_a_line_that_may_end_in_an_envelope_is_named`,
`test_an_envelope_that_is_quoted_begins_no_message` and `test_a_repeat_names_a_document_that_holds_two_messages_and_brings_neither_back`.

**Cost.** A message is set aside if a line of its body ends in what looks like an envelope, right before pasted headers.
