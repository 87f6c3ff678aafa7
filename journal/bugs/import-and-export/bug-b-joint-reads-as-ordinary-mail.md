# B: A joint of two mailboxes can read as ordinary mail

It is what remains of [a mailbox that ends in a quoting mark](bug-b-mailbox-ends-in-a-quoting-mark.md).

**How it shows.** A mailbox lacks its last line feed, and another is put after it. Two messages become one document, with no warning, in three cases:

| the first ends in | the second | the same bytes are |
|---|---|---|
| `Subject: A Note `, or other words | begins with `From Ken Lay` or `From root` | a message that forwards one with that subject |
| `X-Mailbox-Line: `, before its usual headers | is any | a message with that header, which some servers add |
| `>`, and came from a list | ends in that list's footer, and isn't from it | list mail that quotes raw mail, like one of the tutorial's |

**No cure exists.** Take any message of the last column, and cut its mailbox right before that `From `. The two pieces are the mailboxes of the first two columns, and joining them gives back the same bytes.
A reader has only those. So one that refuses or splits every such joint also refuses or splits every such message.

**Tried.** Every `From ` in a body that is followed by headers with an author was made a doubt, and so was every usual envelope among the headers. That set the first two cases aside.
But it also refused mail without parts that forwards a subject with the word `From`, and all mail with an `X-Mailbox-Line` before its author, so four tests of well-formed mail failed.
Such mail is ordinary, and each message would have to be edited by hand. The joint needs a cut file and a rare second condition as well. So the change was undone.

**Narrowed.** A second attempt kept the part of that which refuses no ordinary mail. A `From ` with a name of several words is in doubt if it is glued to a word, or if the headers of delivered mail follow it,
unless its line is a forwarded header. Such a header is in doubt too if it comes again among those that follow, as a second `Subject` does. What is left of the first case has neither sign.

**Test.** `test_a_joint_that_reads_as_ordinary_mail_mixes_no_messages` passes since [one flag settles every doubt](../../mail-depends-on-itself.md#joints).
