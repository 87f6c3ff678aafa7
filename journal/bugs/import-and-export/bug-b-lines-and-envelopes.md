# B: a body's `From ` line cut its message

**How it showed.** A body's unescaped `From ` line cut its message.

**Cause.** The reader assumed a well-formed file.

**Fix.** A `From ` line begins a message only if it looks like an envelope and a header follows, while ids still count every such line.

**Test.** `test_a_sentence_that_begins_with_from_does_not_cut_a_message`.
