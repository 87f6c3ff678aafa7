# B: A pasted envelope cut a message's attachments off

It was found in the fix of [an envelope at the end of a line](bug-b-envelope-within-a-line.md).

**How it showed.** A message whose text quoted raw headers after some words was split there, even in a file of its own. The rest, with the attachments, became a bad record or another message.

**Cause.** The envelope was judged by its neighbouring lines alone.

**Fix.** One that lies before the line which closes the message's parts is text.

**Test.** `test_an_envelope_pasted_into_a_part_cuts_off_no_attachment`.

**Cost.** A message without parts has no such line, and [may still be split there](bug-b-pasted-envelope-loses-words.md).
