# Where a message ends, and which it is

**Invariant.** A document has the words of one message, all of them, and its id and fields depend on that message and its file alone.

## Attempts

1. The reader split at lines that looked like envelopes, and each round added a sign: a date, a login, a list's footer. [The first cures overreached](../import-and-export/bug-first-cures-of-mailboxes-overreached.md), and
   [refusing every doubt](../import-and-export/bug-b-joint-reads-as-ordinary-mail.md) failed because each message had to be edited by hand.
2. Threads and ids came from the other messages, so they [differed with the order of imports](../import-and-export/bug-copies-get-different-threads.md). Purged mail
   [came back under another name](../import-and-export/bug-renamed-mailbox-brings-purged-mail-back.md), although up to 100 names were tried.
3. Now [a message's fields depend on that message alone](../../mail-depends-on-itself.md). An id begins with its hash, and one flag settles every `From ` in doubt.
   A subject was at first exempt from that doubt, which left one joint open, and no longer is.

## Open

Nothing is. Pasted mail with an unescaped envelope has the very bytes of two messages, and is read as two.
