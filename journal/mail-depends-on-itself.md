# A message's fields depend on that message alone

An import no longer asks the collection or the other messages what a new document should hold. An id begins with a hash of the message, so a purge shows in every copy.
A conversation is worked out when it is asked for, and one flag settles every `From ` that may begin another message.

## The problem

Release 0.8.0 had five open bugs in mail, after three rounds of special cases. Threads differed with the order of imports, and two imports at once parted copies.
Purged mail came back under another file name or `--set`, although the import tried up to 100 former names and 300 numbers. Unrelated mail with one subject became
one thread, which `collapse` then hid. Some joints of two mailboxes were read as one message.

## Purged copies

| option | result |
|---|---|
| Try more names | A purge leaves no name. A mailbox that was purged whole can't be found by any number of tries. |
| An id of the message alone | Two custodians' copies would be one document. |
| Number the copies of a message | The ids would depend on the order of imports. |
| Ask the node for each batch's stems | The shards keep purges by id and not by prefix, so each batch would read all of them. |
| **A stem in the id, and one list of the purged ids for each import** | Chosen. `versions` lists them in pages of 50,000. |

The first build had 16 digits of stem and 12 for the copy, and made every purged copy a bad record. That refused a renamed mailbox of the same custodian, which 0.8.0 had taken,
leaving out its purged mail. Four more digits, a hash with `--set`, tell that case from another custodian's copy. The file then needs 16 of its own: with 10, a million messages of
100 copies each would have a collision once in 200 collections.

The costs: ids show which documents are copies, also withheld and purged ones. A purged id of an earlier release has no stem, so beside one all unknown mail needs a flag.
A key with a filter may not list purged ids, since a purged document can't be tried against its filter. Any answer that depended on the data would let it find them by bisection.

Mail that is given by another of its folders used to keep its id if a custodian was set. That merged `Inbox` with `old/Inbox` in one order of imports and not in the other, so it is now refused.

The first stem was the hash that 0.8.0's ids use, of a lone file's raw bytes. A byte order mark, lone returns or a kept `>From ` then gave a purged message another stem. It is now of the bytes as they are read,
without any `>` before `From `, and the older hash is kept beside it to find stored ids.

`--new-mail` at first overrode every doubt, and so brought back purged mail from a renamed mailbox, which 0.8.0 had kept out. It no longer counts for a key with a filter, since a key without one can look the stems up.
For older ids no key can, and refusing the flag would close the collection to mail for good. So with that flag, the ids are also tried under the names of the custodian's mailboxes that share a message with the file. A mailbox that shares none, a renamed folder, and a numbered message that has moved stay open.

No import can close those, since the collection is the same whether the input is new or was purged under a name that it lacks. But `--new-mail` is also asked for by two harmless doubts, and whoever gave it for one of them waived this one unawares.
So it no longer settles any doubt about a purge. Only `--bring-back-untraceable` does, whose name says what it risks.

## Threads

| option | result |
|---|---|
| Store all cited ids, and have `related` follow them to their closure | It needs rounds in the protocol, the reference and `verify`. Not built. |
| Store a digest of the subject, for `--families` | Any `keyword` can be collapsed, and that hides unrelated mail again. |
| **Store the earliest id that a message names, and follow the links in the client** | Chosen. `--conversation` ends in a plain filter on `thread`, so receipts need nothing new. It needs no new attribute, and works on stored collections. |

The tutorial's 6,046 messages have 4,788 threads where they had 4,267. One of the old ones was `claw@kanga.nu`, with 23 messages: an address in `In-Reply-To: Message from X <address>` had been taken for an id.
The last id of that header now counts, unless it is one of the message's own addresses. A reply with trimmed `References` was then parted from its own parent. So the other cited ids go into `thread_links`, which the client follows too. Its first name, `cited_ids`, stopped every export,
since the vocabulary of privilege knew no such metadata.

## Joints

[An earlier try](bugs/import-and-export/bug-b-joint-reads-as-ordinary-mail.md) at doubting every `From ` before headers failed because each message had to be edited by hand. With `--from-lines` that cost is gone.
Of the tutorial's 5,453 files that begin with an envelope, one has such a line: list mail that quotes raw mail. For its sake a list's footer was taken to show that a lone file is one message. That let a joint through, and the tutorial's mail turned out to import whole without it, so it is gone.
Among a message's own headers a repeated header raises a doubt, and so does a `From ` with a date, an address or one word in lower case. A bare name can't, or `Subject: News From Ken` would, so that joint stayed open.

The rule is now about the harm: a `From ` is in doubt wherever the headers before it would become fields, and those after it have a `From:`. These were counted on the tutorial's 6,046 messages:

| a `From ` among the headers is doubted if | messages that are refused wrongly |
|---|---|
| the rest could be a message at all | 4 |
| the rest has a `From:` | 1 |
| **the same, unless it is in the subject** | 0 |

One in 6,000 would stop most real imports, and their users would learn to give `--from-lines text` always, which also turns off the doubts that find real joints. So the subject was at first exempt, and one case stayed open: the cut is within a subject, and the next
message has no subject, no date or address in its envelope, and no header that the first had.

The exemption has since gone. The same subject was in doubt already wherever a message forwards it, so mail with such subjects needed the flag anyway. These would have spared more mail, and each leaves a joint open:

| a subject is not doubted if | what is still mixed |
|---|---|
| the `From:` after it is the sender that the envelope names | Two messages of one sender |
| a dated envelope follows the message | Three mailboxes, of which the second has one message |
| **it ends as an exclamation** | Nothing, since no sender or date ends so. Chosen. |

The tutorial's one such message ends in `From Your Home!....`, so all 6,046 still import without a flag. That is luck: 10 of them have `From ` in their subject, and 897 have the subject before `From:`.
So expect about one sound message in 4,000 to ask for `--from-lines text`.

Pasted mail with an unescaped envelope stays split. Take any two plain messages in a mailbox, without lengths: the same bytes are one message whose author pasted the second. So whatever refuses or keeps the one does so for every mailbox.

## Words and dates

Comments and `alt` and `title` texts change the text of 453 of the tutorial's 6,244 documents, and add 1.4% to all text. They go at the end, since spam puts comments inside words.
99 of its messages have a time without a zone. Making those bad records, as for `IST`, would stop ordinary mail, so they are named and get no date unless `--time-zone` is given.
