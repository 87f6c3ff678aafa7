# B: line ends, envelopes and headers lost mail

**How it showed.** Files whose lines end in CR alone were one line. A body's unescaped `From ` line cut its message. A
byte order mark hid the first header, a missing blank line hid the first paragraph, and a uuencoded file was neither
read nor marked.

**Cause.** Each reader assumed a well-formed file.

**Fix.** A file whose first line ends in CR alone has its line ends converted. A `From ` line begins a message only if
it looks like an envelope and a header follows, while ids still count every such line. The body begins at the first line
that is no header. Uuencoded files become attachments, numbered after the others.

**Second reading.** That rule added a message with an unusual envelope, such as `From root`, to the text of the one
before it. Now the headers after the line count too, and where they leave a doubt the message is a bad record. A header
such as `$KeepPrivate` was also taken for the start of the body.

**Test.** Several in `tests/test_import_loses_nothing.py`, and `test_no_message_gets_the_text_of_the_next` in
`tests/test_import_again.py`.

**Cost.** A message is set aside if an unescaped `From ` line in its body comes right before pasted headers.
