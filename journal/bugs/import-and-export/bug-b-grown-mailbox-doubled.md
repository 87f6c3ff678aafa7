# B: a mailbox that had been one document, and had grown, was doubled

It was found in the fix of [B3](bug-b3-mailbox-as-one-message.md).

**Cause.** Its first message was looked for under the id that the whole file had, and that id depends on every byte.

**Fix.** In case the mailbox has changed since, the message is also searched for by its `source`, custodian and thread.

**Test.** `test_a_mailbox_that_was_taken_for_one_message_and_has_grown_is_not_doubled`.
