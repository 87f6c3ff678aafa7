# B: A mailbox's last line was lost if it began with `From `

**How it showed.** A mailbox ended in `From now on, shred it.` without a line feed, and another was put after it. Those words were in no document.

**Cause.** The whole line was taken for the second's envelope.

**Fix.** What comes before the line's last `From ` stays with the first message. Both keep their ids.

**Test.** `test_a_last_line_that_begins_with_from_keeps_its_words`.

**Cost.** If a space comes before that `From `, the first message is [set aside](bug-b-senders-name-joins-a-message.md).
