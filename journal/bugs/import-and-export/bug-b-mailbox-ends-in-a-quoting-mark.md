# B: A mailbox that ended in a quoting mark took in the next message

**How it showed.** Two mailboxes were put together, and the first had no last line feed. If its last line was only `>`, blanks or a name such as `X-Note: `,
the second's first message became part of the text of the first's last. So one person's privileged text could leave under another's name, and nothing was reported.

**Cause.** The line reads as an envelope that has been escaped, quoted or kept in a header, and was always taken for that. This entry once said that no fix exists,
since the bytes can be either. But the message can be set aside.

**Fix.** It is a bad record if headers with an author follow that line, as after [a colon](bug-b-mailbox-ends-in-a-colon.md). The line is still text if something shows that the message goes on:
its parts are closed later, its `Content-Length` fits, or it ends in the footer of a mailing list that only its own headers name. Among the headers, as in `X-Mailbox-Line`,
it is text unless a `From`, `To`, `Date`, `Subject` or `Message-ID` then comes a second time. A blank line before it proves nothing, since a file can be cut there.
Of 8,000 real messages that were cut at random and had another put after them, 1,656 were read as one with it. Now none is that had got beyond its headers of transport, such as `Received`.

**Tests.** `test_a_mailbox_that_ends_in_a_quoting_mark_takes_in_no_other_message`, and those in `tests/test_import_joined_mailboxes.py`.
Two inputs of `test_an_envelope_that_is_quoted_begins_no_message` had asked for the silent join. They must now be set aside.

**Cost.** Well-formed mail without parts is set aside if raw mail is pasted into it with its envelope, as a patch from `git format-patch` often is. That goes for a repeated import too,
which leaves the document as it is. [The guide](../../../docs/guides/load-files-and-mail.md#mail) says how to import such mail. Two of the tutorial's 6,046 messages have such a line, and both stay:
one by its parts and one by its footer. All keep their ids and contents, as files and as one mailbox.
