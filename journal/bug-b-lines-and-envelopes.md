# B: line ends, envelopes and headers lost mail

**How it showed.** Files whose lines end in CR alone were one line. A body's unescaped `From ` line cut its message. A
byte order mark hid the first header, a missing blank line hid the first paragraph, and a uuencoded file was neither
read nor marked.

**Cause.** Each reader assumed a well-formed file.

**Fix.** A file whose first line ends in CR alone has its line ends converted. A `From ` line begins a message only if
it looks like an envelope and a header follows, while ids still count every such line. The body begins at the first line
that is no header. Uuencoded files become attachments, numbered after the others.

**Test.** Several in `tests/test_import_loses_nothing.py`.

**Cost.** A message whose envelope has an unusual form is added to the text of the one before it.
