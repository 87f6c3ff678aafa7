# Threads from subjects, and digests of bodies

Threads are no longer made so: see [Mail depends on itself](mail-depends-on-itself.md).

An import first reads the headers of all its mail. A message without reply headers gets its thread from its subject only if the import has a reply or a forward of that
subject which lacks them too. Each message and attachment also gets a digest of its body.

## The problem

Enron's mail has no reply headers. A trial got 7,167 threads for 7,168 documents, although 2,116 subjects began with RE or FW.

## Options

The first message of a thread never has reply headers, so by itself it can't show which kind of thread it begins.

| rule for a message without reply headers | what goes wrong |
|---|---|
| Always its subject | A first message is parted from the replies that name it, and every "Lunch" is one thread. |
| Its subject, if that begins with RE or FW | The replies are together, but their first message is missing. |
| **Its subject, if the import has such a reply and no header names the message** | Chosen. A first message that was imported earlier stays apart until it is imported again with `--replace`. It costs one more reading of the files, which we didn't time. |

A thread now depends on the rest of the import. A repeated import would report that as a difference and fail, so mail that differs only in `thread` or `body_digest`
counts as unchanged. The value is a digest of the subject, or an export with `--omit subject` would still show it.

A blank body has no digest, since messages that say everything in their subjects are no copies of each other. Nor has a damaged text.
