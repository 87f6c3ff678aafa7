# B: Invitations, odd headers and flawed HTML lost words without a mark

**How it showed.** Searches missed words in thirteen kinds of message, and none had `text_missing`. The most common was a calendar invitation.

**Found by** a tester of the clients.

**Cause.** Each had its own:

- Invitations and address cards were indexed with their folded lines and their escapes, and RTF with its commands.
- A sentence such as "begin 2001 with..." was taken for uuencoding, and the capitals after it for its code.
- An open tag or quote swallowed HTML, and what only Outlook shows was dropped.
- Headers lost the names of groups, all but the last `From` or `Subject`, and the end of an encoded word without padding. Addresses without commas were joined.
- Exchange's name for UTF-7, big-endian UTF-16 without a mark, and raw ISO-2022-JP in headers were not decoded.
- With `delsp=yes`, the quoting marks of a broken line ended up within a word.

**Fix.** RTF, an open tag or quote, and an invitation that holds a file or encoded words are marked. All the rest is read. Outlook's text is added
only if it has words that the page lacks, and "undisclosed recipients" not at all.

No id changes. A message's comes from its bytes, and the attachments are the same and in the same order. For that, a sentence that passes for
uuencoding still makes an empty attachment. An earlier release's progress file has a hash of the old texts. If that differs, the resume is refused, and advises `--repeat`.

A tester of this fix found three more things. The first two are now marked too:

- The fix itself joined the indented lines of a malformed invitation, and took the `\n` of an unescaped path for a line feed. A path with no other backslash still passes for an escape.
- An open quote in another attribute, or before no end tag, and an invitation that is sent as plain text.
- At first such a resume went back to the first message and added what the collection lacked. It then held all the mail so far in memory. And it couldn't tell other words
  from other mail, so it merged the copies of a next custodian who was unpacked to the same path. That part was taken out.

**Test.** `tests/test_import_mail_words.py`, and `test_mail_that_an_older_version_read_otherwise_is_finished_by_a_repeat` and
`test_a_resume_does_not_take_the_next_custodians_mail_for_the_same` in `tests/test_import_resumes_safely.py`.

**Cost.** A repeated import names each such document that an earlier release wrote as a bad record, so it needs `--rejects`. An earlier release's import of such mail
can't be resumed by this one. Mail alone is finished with `--repeat`.
