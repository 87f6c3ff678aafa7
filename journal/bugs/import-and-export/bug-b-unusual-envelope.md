# B: a message with an unusual envelope joined the one before it

It was found in the fix for [a body's `From ` line](bug-b-lines-and-envelopes.md).

**How it showed.** A message with an envelope such as `From root` was added to the text of the one before it.

**Cause.** A `From ` line began a message only if it looked like an envelope.

**Fix.** Now the headers after the line count too, and where they leave a doubt the message is a bad record.

**Test.** `test_no_message_gets_the_text_of_the_next`.

**Cost.** A message is set aside if an unescaped `From ` line in its body comes right before pasted headers.
