# B: A mailbox that ends in a quoting mark takes in the next message

**How it showed.** Two mailboxes were put together, and the first had no last line feed. If its last line was only `>`, blanks or a name such as `X-Note: `,
the second's first message became part of the text of the first's last. No word is lost, and nothing is reported.

**Cause.** The line then reads as an envelope that has been escaped, quoted or kept in a header.

**Not fixed.** [Other endings](bug-b-mailbox-ends-in-a-colon.md) are split or set aside. These can't be: `>From ` is the very way in which a mailbox says that a line
begins no message, and the others are byte for byte a message that quotes another. To set them aside would refuse well-formed mail.

**Test.** `test_a_mailbox_that_ends_in_a_quoting_mark_takes_in_no_other_message` is expected to fail.
