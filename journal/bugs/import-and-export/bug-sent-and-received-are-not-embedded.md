# A phone's messages were not embedded

**How it showed.** Below `From:` and `To:`, the line `Sent: fix the bids` never reached the model.

**Found by** a model that tested the clients.

**Cause.** `Sent:` and `Received:` were left out by their names alone.

**Fix.** They are left out only if their value is a time, in numbers and English words, or a mail server's trace. Where a block ends is decided as before, so excerpts don't change.

**Test.** `test_sent_and_received_are_embedded_unless_they_say_only_when_or_by_which_server`.

**Cost.** A time in another language or with a rare zone is embedded. A message that is nothing but a time, such as `Sent: Monday`, can't be told from the header.
