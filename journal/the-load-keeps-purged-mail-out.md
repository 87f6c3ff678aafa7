# The load keeps purged mail out

Before a load inserts a document with an id of mail, it asks the shards for purged versions with the same stem or Message-ID. Every purge of an id counts, in every scope that the id had.
The commit is refused if the collection has had another purge since, and the load is then planned again.

## The problem

In 0.9.0 `import` listed the purged ids once, by their last versions, as far as its key saw, and compared their stems. Each of those four choices let purged mail back in, in plain use and with exit status 0:
a purge during the import, a slip sheet or a move, a key or a person with scopes, and any change to a message's bytes. The last was a step back from 0.8.0, which had refused a mailbox that was converted twice.

## Who compares

| option | result |
|---|---|
| Mend the client's list, and send `last_purge` with each batch | Python's `upload` and plain loads stay unguarded, and the list is unbounded. |
| The coordinator keeps all purged stems, by `last_purge` | After the purge of a matter of ten million messages, every coordinator holds them all. It also has to know when a restore or a forced recovery outdates them. |
| **Each batch asks the shards that have had a purge** | Chosen. An earlier entry had dismissed this, since "each batch would read all purges". That was wrong: a segment's purges are in memory in the order of their ids, so a stem is one bisection. |

The doubts need to know whether a scope has any purged id without a stem, or any without a hash. Each segment works that out once for its purges, and keeps one sample for each scope while it is being asked.

A node of 0.9.0 would insert copies without a word. So `import` marks its loads with the field `mail`, which that node refuses, and turns to another.
Until version 8, an upgraded node lists all purged ids for each batch, and counts one with several versions in every scope.

An import of 1,451 records took 10.7 s with no purge and 12.8 s and 10.8 s beside 20,000 purged messages, where the client's list took 11.4 s, 13.3 s and 12.5 s. One message took 0.11 s there, and 0.66 s before.
These are single runs of unoptimised builds on a busy machine (Intel Xeon, Emerald Rapids), and show only that nothing has become much slower.

## What shows a copy

| option | result |
|---|---|
| Hash the decoded content for the stem, and take wrappings off | Stored ids would change, and what 0.9.0 purged would return. |
| Keep a hash of the body too | It would confirm a guess at a short privileged text. |
| **The stem, and the hash of the Message-ID that a purge now leaves** | Chosen. It also catches another custodian's copy with other `Received` lines. It confirms a guessed Message-ID. |

An attachment has no Message-ID. So the import also names the stored messages that have its message's, and a purged attachment of theirs counts. An attached message is also tried by its own.

Older purges have left no hash. For them the import doubts the new messages of a file once a stored message of that file turns up with other bytes, and every message whose stem covers its flags.
A first design doubted those messages in any case. But then the only flag that lets new mail in, `--new-mail`, also doubles the rewritten ones. So they are doubted only if the node says that the scope has such a purge.

One case stays open, in which the collection holds nothing that ties the input to the purge: mail that 0.9.0 purged, in other bytes and from a file of which nothing is stored.
[A later entry](forms-of-a-message.md) has attachments, and messages without a Message-ID.

A purge that was taken back for one copy used to free all others. It no longer does, since a node can't tell the message that came back from a slip sheet.

## Replacements

The first design asked only about inserts, so `--replace` wrote purged mail over its slip sheet. Asking about every replacement would stop Bates overlays and moves of slip sheets, and the redaction of another custodian's stored copy.
So a replacement is kept out only if its own id was purged, and it changes the text, the subject, a person or the file's name.
[That now goes for every document](bugs/import-and-export/bug-replacing-a-volume-undoes-a-clawback.md).

## Keys

The node could keep a copy out for any key. But a key could then find out what was purged outside its filter, by trying stems and Message-IDs. So a key that can't see all purges that count adds no mail after any purge, whatever that was of.

## Redactions

`--replace` used to keep a text if its document had `text_missing`. That undid redactions, and kept garbled texts that a newer reader would have mended. Mail is what a document began as, so the shard now compares an id's last version with its first.
A field that differs was written by someone else, and stays. If the first version is purged or hidden, everything stays. The price is that a text which an earlier `--replace` renewed counts as someone else's too, until `--override text`.
