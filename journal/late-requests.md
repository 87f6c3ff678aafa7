# Late requests

No node estimates how old a request is: it is dated by the position that its sender had seen, or it is undated. A dated change is
refused if it would undo a drop, a purge, a hold, a grant or a protection of a document that came after its date. An undated one is
refused only where it would destroy data or lift a protection of a name or an id that has had an earlier life.

## The problem

Release 0.8.0 had three faults here, and hid a fourth.

- A request without `Tideline-Position` was judged by the node's own stalls. One that waited in the network undid anything.
- The log's window of ids was the only memory of purges, so a dated write undid one after 10 to 20 minutes or a million ids.
- The refusal told a confined writer that a guessed id had been purged.
- A dated patch cleared a `privileged` mark that had been set after its date.

The guard was a task-local that matched routes by their text, beside 140 lines that watched for stalls.

## Undated requests

| option | why not |
|---|---|
| Count them as dated 0 | `curl` couldn't drop a collection, release a hold or change a grant at all, nor insert under a reused name. |
| Let them all through | A late drop takes the next collection of its name, and a late write brings purged text back. |
| **Refuse them only after an earlier life** | Chosen. The first life of a name is like any database's. |

The state had to learn two facts for this: which labels of holds have been released or placed again, and whether a group's record has
replaced another. Both begin at version 7, so a hold from before it counts as in its first life until it is next placed or released.

The refusal stays `overloaded`, although the same bytes will never succeed. Programs that follow 0.8.0's manual already act on `Tideline-Late`,
and one rule is easier than two.

## What counts as a protection

The first design refused a write that would change any value which had been written after its date. It needs no list of protections, and a
live client only resends. It was dropped on paper: every write becomes a compare-and-swap, so reviewers of one document refuse each other,
and a patch of 100,000 documents never finds a moment at which nobody has tagged one of them.

Attributes that a filter tests, as a whole, fail in the same way for the common filter `not eq tags privileged`: all tagging is in `tags`.
They also miss a cluster without keys, whose `export` still withholds marked documents.

So a protection is a value. It is what a key's or a grant's filter tests, down to the keywords of a list, or what the vocabulary of
`export` calls privileged. The vocabulary moved into `model` for that. A write that names a protection counts even if it changes nothing,
because setting a mark again is how a user takes back a request whose outcome is unknown.

## Where it is checked

The coordinator asks the shards (`Task::Lives`) unless the window shows that nothing which matters has named the write's ids since its
date. It does so before it stores the parts, so purged text reaches no disk. The commit then carries the position of that check.

To keep ordinary tags from sending such commits back, a patch that may set a protection adds two made-up names to its Bloom filter of attributes,
and the guarded commit names only those. That needed no new field or rule in the log. Upserts have no such filter, so they count as rivals of
every guarded write to the same id.

A refusal as late first looks the idempotency key up. So a resend whose first try reached the present collection gets its answer even if it
is dated 0. That replaced `age_ms`, by which a client used to tell an old drop from a new one.

## What a confined key learns

Its upsert of an id whose last version is hidden or purged is now `forbidden`, as loads and conditional writes were. A delete that finds no
document is never late, so it tells nothing either.

A key can still find out that a document which it can see now was once purged. To hide that, its undated write over a redacted version
would have to go through, and a loss weighs more.

## Cost

Three nodes of an unoptimised build on a busy machine, with a key whose filter tests `privileged`. Sixteen clients sent 25 writes each, in two runs.
Undated writes are checked against no protection, so they are the baseline.

| writes | undated | dated |
|---|---|---|
| Tags and a status, all on one document | 1.0 and 1.1 s | 1.2 and 1.2 s, none refused |
| Upserts of different ids | 1.0 and 1.1 s | 1.0 and 1.1 s |
| Upserts of one id | 1.0 and 1.0 s | 4.1 and 4.4 s, and 4 and 7 of 400 were `overloaded` |
| Two patches by filter of 2,000 or 40,000 documents (one client, one run) | 0.14 and 0.82 s | 0.13 and 0.83 s |

After a purge in the collection, each undated write asks the shards: the upserts of different ids then took 1.2 s.

The guess that racing upserts of one id would cost little was wrong. They now commit one at a time, as those of a confined key always have.
A flag in the commit, that its upserts hold no protecting value, would let such writes pass each other. It was not built.
On a second look it is not cheap. The flag is true only under the protections of its moment, and a key that is made meanwhile changes those. So the commit, the window of ids and each rival's check
would all have to name them. It would help only clients that replace one whole document at the same time, of whose writes all but the last are lost anyway.
