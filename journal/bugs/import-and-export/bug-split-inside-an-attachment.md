# A message was split inside its attachment

**How it showed.** An attached message had an envelope. The later attachments left the family, and one was empty without `text_missing`.

**Found by** a model that tested import and export.

**Cause.** Open parts and `Content-Length` were only heeded for an envelope within a line.

**Fix.** At any possible envelope the reader looks ahead for the end that the message has announced. If that comes, all lines up to it are the message's own. A message with neither, into which mail was pasted with an unescaped envelope, is byte for byte two messages, and is read as such with all its words.

**Test.** `test_an_envelope_within_an_attachment_begins_no_message` and `test_an_envelope_within_the_announced_length_begins_no_message`.
