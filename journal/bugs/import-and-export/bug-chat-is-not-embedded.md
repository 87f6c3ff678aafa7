# The messages of a chat were never embedded

**How it showed.** Of a conversation without empty lines, with `Date:`, `From:` and `To:` before each message, the model got only the last message.

**Found by** a model that tested the clients.

**Cause.** Every line between `To:` and the next header was taken for a wrapped list of recipients. Likewise any indented line was part of the header before it, any name with a hyphen was a header, and only a block's first subject counted.

**Fix.** A line is left out only if it begins with a known header, continues one that only programs write, or is nothing but addresses and names. Where a block ends is decided as before, so excerpts don't change.

**Test.** `words_between_headers_stay`, and `test_every_message_of_a_chat_is_embedded`.

**Cost.** A wrapped list of names without a semicolon or an address is now embedded, and dilutes its passage.
