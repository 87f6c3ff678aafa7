# Loading a batch without overwriting anything

`POST /load` compares each record with the last version of its id, and writes what it has chosen on condition that nothing has changed since.
It inserts by default, names every record that it skips, and keeps the other fields when it is told to replace. This is in the server, so
`import` and Python's `upload` only send batches and add up the answers.

## The problem

Loading the same records again wiped their privilege marks, because an upsert replaces the whole document. To resume safely, `import` had grown to
2,228 lines that compared texts to guess who had written them, and Python had none of that.

## Options

| option | why not |
|---|---|
| Clients use `if_unchanged_since: 0`, and fetch the conflicting ids to compare | No route gives a version as it was upserted, or says why an id is gone. The logic would exist twice, and a repeated import would store every batch before it learned that it must not. |
| Replace by patches | A patch can't change a text, a vector or the scope. The version as upserted would also stay the old one, so the next plain load would call the record different. |
| An upsert that merges when it is applied | It never conflicts, but a write's digest would no longer fix its content. Archives, receipts and purges depend on that. |
| **Read, merge, and write on a condition** | History has only ordinary upserts. A replace can be overtaken by a tag. |

## Decisions

**What is compared.** Only the record's own fields, with the version as it was upserted. A replace copies tags into the new version, so comparing all
attributes would make every later load differ. The client names the input's columns, since an empty cell and a missing column look the same in a record.

**A replace and a patched column.** A three-way merge would keep a reviewer's value where the input has not changed. But the merged version would then be
the upserted one, and the next run of the same file would undo the value after all. So at first the input's columns won at once, if `replace` was given.

That was wrong twice. `replace` also wrote a record that equalled its upserted version, if a patch had since changed one of its columns.
A trial showed the cost. A load file has an empty column `Privileged`, reviewers mark documents, and the vendor corrects two texts. The import names two records and
advises `--replace`, which then cleared the marks of all the others, with exit code 0. Such a record is now skipped, which needs no memory and gives the same result on
every run. If it is written all the same, to bring its document back or to embed it, the patches stay. They are then part of the upserted version, so the next load names that record as different in the patched
column. We prefer that false alarm to a privileged document that comes back unmarked. The other price is that the same file can't undo a patch; another patch does that.

And a volume that comes again with better texts still has its empty column, so every record differed and every mark went. Such a record is now refused as
`different`, with the fields in which it would undo a patch. A refusal changes nothing, so unlike the merge it says the same on every run. One gap stayed: after any replace
the tags were part of the upserted version, and a later replace with that column overwrote them. So did a bring-back whose record had another text.

We thought that closing it needed a stored note of which attributes came from the input. It doesn't, because a shard keeps every earlier version, and for each the
attributes that its patches named. An attribute is *decided by a patch* from that patch on, through every upsert that has the same value. A record's value for it is *outdated*
if any version was upserted with that value, and is then neither compared nor written. This is the three-way merge after all, and it replaces the refusal and the false alarm.

| the record's value is outdated if it is that of | what is wrong with it |
|---|---|
| the last upsert | The gap above. |
| the last upsert that changed the attribute | With an empty cell in one volume and `No` in the next, loading the first again clears the mark. |
| any upsert | Chosen. A file can't bring back an earlier value over a patch, not even one that a replace had only carried along. Another patch can. |
| anything: a load never overrides a patch | An overlay of coding could not be loaded, though `replace` promises the input's columns. |

So a value that the document never had still overrides a patch, such as `No` in a column that was empty. Earlier versions are read only for an id that has been patched, but then all of them are.
That takes `replace`, and [naming the attribute](bugs/import-and-export/bug-replace-overwrites-a-mark.md). At first a bring-back did it too, so an empty cell where the first volume had `No` brought a privileged document back unmarked, with exit code 0. Such a record is now `different`.
At first an outdated value was passed over in silence, so an overlay that was meant to restore a mark counted as `unchanged`. That overlay and a rerun of an old file can be the same bytes after the same history,
so no rule can write the one and skip the other. Failing both would fail every rerun. So a replace lists such fields as `overruled`, and `unchanged` there means that the document holds what the record says.
A confined key must not test guesses at a hidden version. If there is one, only the last upsert counts, and a record that would change any attribute is `different`. Refusing only the patched ones showed which those were.

**A resend.** An insert needs no key to be safe, but a resend would then report the client's own documents as skipped. So [its answer is kept](a-loads-first-answer.md).

**Scopes.** Two matters used the same control numbers. The second import named its records as different and advised `--replace`, which then emptied the first matter, under a hold, and
gave its reviewers' notes to the second. Now an id belongs to the scope of its last version, and a record of another scope is `different`.

| option | why not |
|---|---|
| Refuse the whole batch | The records whose ids are free could not be loaded, and no client could name the others' lines. |
| A new list in the answer | A client of 0.8.0 would not read it, and report success. It fails on `different`. |
| Let `override` name the attribute | The same error advises `--override` for patches, so following it would still do the harm. `move` is a flag of its own, and no message offers it. |
| Check only live documents | `--bring-back deleted` handed the notes over too. Without it, the record counted as `removed`, and the import ended with 0 although the second matter lacked it. The same went for a purged id. |
| Let a document without a scope gain one | It may be another client's, loaded without `--set`. |

An id that comes twice in one input under two scopes lost its first record to the second, so `import` and `upload` refuse that too. A purged id that is brought back by a record
without a scope gets its old one. A record that says nothing about the scope is an overlay, and stays in it: nothing tells it from another matter's record that lacks its `--set`.
A move is allowed under a hold, as a delete is. The hold goes on covering the old versions.

**Contention.** A large replace beside steady tagging is overtaken every time. After its second conflict a load therefore writes only some records, and lists the rest as `pending`.
At first it halved the batch. In the test with three importers, three taggers and 60 documents, that took about five plans to reach a size that got through, and one busy
document at the front held up all the others. It now divides by the number of ids that changed, and leaves those for last. That test's four seeds went from 62 s to 42 s, in one run each.
A single document that is patched more often than a write takes still can't be replaced, and the load is then `overloaded`.

**Confined keys.** A hidden id makes the whole load `forbidden`, as it does a write. A list of hidden ids would let one dry run enumerate a million Bates numbers.
If a document was hidden when it was upserted, the key's record is compared with it as it is now, or the key could test guesses at what was removed before its release.

**Vectors.** Scaling a vector to unit length twice can change its last bits, as it does for (1, 6, 34). So records are validated once, and the merged documents are not scaled again.

## What it costs

The method is that of [conditional writes](conditional-writes.md#what-it-costs), with four batches in flight, each with a key. The figures are µs of CPU on all three nodes for each document.

| | plain upserts | load into a fresh collection | the same load again |
|---|---|---|---|
| 100,000 documents of about 140 words and 384 dimensions | 249, 268, 256 | 280, 286, 305 | 59, 53, 55 |
| 400,000 documents of about 4 words | 26.7, 23.4, 28.8 | 35.1, 31.9, 35.7 | 12.9, 12.7, 12.8 |

So a load costs 6 to 19% more than plain upserts of ordinary documents, and a quarter to a third more for tiny ones. A profile shows no single cause. Each id is looked up in every
segment twice more, and each document is copied and hashed once more. Without a key the second look-up and the hash fall away.
