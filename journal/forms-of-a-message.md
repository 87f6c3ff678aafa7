# The forms of a message

A new record is purged mail if it is, holds or lies in a message of which some form has been purged. The forms are all versions that ever had the message's stem, its Message-ID or,
if either lacks one, its sender, date and length. The node finds them, whatever has become of them.

## The problem

[The first rule](the-load-keeps-purged-mail-out.md) left four ways back, and three had one cause: the import tied an attachment to its message by a search, which shows only what is stored now, and only for the outermost message.
A message without a Message-ID had no tie at all.

## How an attachment is known

| option | verdict |
|---|---|
| A purge keeps a hash of its content | It would confirm a guess at the very text that was clawed back. |
| The attachment gets its message's Message-ID as an attribute, and a purge keeps that hash | Stored mail lacks it, and would count as different at the next import. |
| A hash of its file's name and its family's date | A forward has another date, and many attachments are `image001.png`. |
| **The shards look up every version that had the message's names, and then the purges among their ids** | Chosen. It needs nothing from the purge, so it also holds for attachments that 0.9.0 purged. |

Another form may number its attachments otherwise. So one purge counts for all of them, except those whose digest the purged one's family still has. The import used to spare those by itself.
That could not stay: the load proper would have objected again, since it no longer depends on the client for the forms.

A batch asks up to four questions in turn: for purges, for the forms, for their purges, and for the siblings. The last three are asked only if the batch has attachments and its scope has had one purged.

## How a message without a Message-ID is known

| option | verdict |
|---|---|
| Doubt all such messages after the purge of one | Every later draft and calendar entry would need the flag, which would then be given by habit. |
| A hash of its subject or its body | It confirms a guess at what it says. |
| A hash of its sender and the second at which it was sent, or else the length of its subject | Built first, since a privilege log states as much. It failed eight older tests, whose messages differ only in their bodies, as drafts and mass mailings do. |
| **A hash of its sender, its date and the length of its body** | Chosen. It rules out a guess of another length, and confirms none. |

Without a date, that was only a sender and a length, which [other drafts share](bugs/import-and-export/bug-purged-draft-keeps-others-out.md). The recipients and the length of the subject now stand in for the date.

Two messages that both have a Message-ID go by that alone, since a program may send many in one second. So the hash says whether its message had one.
A form without a Message-ID is not recognised if a converter has changed its sender's address or its words.

## The check

One test crosses three wrappings of the stored form, four of the new one, five ways to have or lack a Message-ID and a date, and four fates of the stored message. It demands that the purged part stays out, and that all else comes in.
