# B: A pasted envelope cost a plain message some words

It was found in the fix of [an envelope at the end of a line](bug-b-envelope-within-a-line.md).

**How it showed.** A message without parts quoted an envelope and a `Received:` after some words, and was split there. The envelope and the headers that no reader sees were then in no document.
Without a `From:`, the rest of the text became a bad record. Release 0.3.0 had kept it all.

**Cause.** Any header of delivered mail was taken for proof of another message.

**Fix.** An envelope after a space is text if its headers name no author. Wherever a line is still split, the later message's text ends with its envelope and raw headers.

**Test.** `test_an_envelope_pasted_into_a_plain_message_loses_no_words`.

**Cost.** Mail that is pasted after a colon and a space [is set aside](bug-b-mailbox-ends-in-a-colon.md). Other pasted mail with full headers still becomes a document of its own, as it does at the start of a line,
since its bytes are those of two mailboxes that were put together.
