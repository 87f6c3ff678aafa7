# Which idempotency keys a restore takes

Each key is recorded with the hash chain after its write, and a restore takes it only if the archive has that chain at that number. A key without a signed chain is compared by
its write's digest, and if even that can't be done, a resend is refused. A restore no longer inherits the keys of a dropped collection.

## The problem

A key said "write 17", and after a log has gone back there are two writes 17. A resend was then acknowledged and never applied. There were three ways to it:

1. A restore inherited the keys of the dropped collection up to the archive's last number. [The last cure](bugs/archives-and-purges/bug-c-restore-inherits-keys-of-a-forced-log.md) guessed from the log's lineage and the archive's age
   whether that was safe, and a cluster that was put back whole defeats the guess.
2. The file of keys was unsigned, so that of another archive could take its place.
3. A backup reads the keys after the seal, and the cluster may go back in between. A signature doesn't help there. I found this one only while looking for a test that needs the chain;
   on 0.6.0 `test_keys_that_a_backup_reads_from_another_history_swallow_nothing` loses tags.

Dropping doubtful keys is no cure, since a repeated upsert [wipes later tags](bugs/archives-and-purges/bug-c2-keys-after-restore.md).

## What identifies a write

| option | verdict |
|---|---|
| The collection's random id | Both histories of a fork have the same. |
| The digest that the key already has | It suffices for a write without patches. For patches it is a digest of the request, which no archive holds, since each try draws new salts. |
| One chain for each page of keys | It costs no memory, but is the chain of a later moment than the seal's. The backup would have to read the writes between the two. |
| **The chain after the write** | Chosen. 8 bytes are enough, since they guard against accidents and the signature against forgery. |

An entry of the voters' table grows from 40 to 48 bytes, within the 100 that are charged for it, and the file by 9 bytes a key. Below cluster version 5 no chain is recorded,
because 0.6.0 must read the table.

The command makes the check, since it alone sees both the keys and every write. The log knows only the chain at the end of each batch. So the keys are now sent just before
the last batch, which opens the collection, and the command keeps 80 bytes for each write of the last day until then. A write that changed nothing is in no archive; its key has the chain of the write before it.

## Keys without a signed chain

They are in older archives, and in new ones for a day after an upgrade.

| option | verdict |
|---|---|
| Trust them | That is the fault. |
| Refuse the restore without a flag | Every write has a key, if only a random one. So every fresh archive of 0.6.0 would be refused, in the middle of a disaster, with a question that the operator can't answer. |
| Leave them out | Resends are applied twice. |
| **Compare, and refuse what stays in doubt** | Chosen. |

| the archive's write under the key's number | the key | a resend |
|---|---|---|
| It has the key's digest | counts | gets its first answer |
| It has another digest and no patches, or there is none | is left out | takes effect |
| It has patches | is kept with a digest that no write has | gets `conflict`, with the reason |

The third row needs no new command, so it also works on a cluster of 0.6.0, though with the message for a reused key. A later backup carries the doubt along.

## What was deleted, and what remains

`may_inherit_keys` is gone, and no restore names an ancestor any more. Since 0.3.0 every archive brings its own keys, so this loses only keys that were used below cluster version 4, which
were never promised. The rules for ancestors stay in `state/src/lineage.rs`, because old logs must replay.

- A collection that 0.6.0 restored keeps its unchecked keys for the rest of their day.
- Whoever can change an older archive can remove keys, or point a guessed key at a write that has exactly the content of a future one.
- A program that sends keys to `POST .../idempotency` by itself must make the check itself.
