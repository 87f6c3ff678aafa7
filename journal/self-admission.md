# Two grants across two requests

A grant lets a person change a document only if the document would also pass its filter without the patches that they made under other grants.
The shard finds that out by replaying the document's history, which names each write's author. So the second step of an escalation is refused, and never the mark that is the first.

## The problem

[Each request runs under one grant](single-sign-on.md), but two requests can use two. A test by someone who had not written that gave one person `review` of `tags` in one group, and `write` on `tags = junk` in another.
She could delete any document that she saw, which neither grant allows.

## Options

| option | why not |
|---|---|
| Refuse a patch that brings a document into a stronger grant of the same token | Providers can put different groups into two tokens of one person, and she can join the second group tomorrow. It also keeps anyone who does both levels of review from marking a document as privileged. |
| Refuse a patch that brings it into anyone's stronger grant | That is how the first level of review hands a document to the second. |
| Refuse such a pair of grants when the admin sets them | The same, since no node knows who is in both groups. |
| Remember in the log which groups each person has had | It misses the group that comes later, and adds a log entry for each of 6,000 people. |
| **Refuse the use of the second grant, by the document's history** | It costs a look-up for each write. It needs no new setting and stores nothing new. |

## The rule

The replay keeps two copies of the attributes. One gets every change. The other skips each patch by this person that the grant itself would have refused. The document is *self-admitted* if only the first passes the filter.
Property tests draw from all filters on three flags. They check that whatever is allowed could have been reached with that grant alone, and that a person with one grant is never refused.

Three simpler rules failed on paper.

- **Ask who made the patch by which the document entered the filter.** With the filter `junk and reviewed`, she tags everything as junk, and colleagues' ordinary work then brings it in.
- **Skip all her patches.** With the filter `a or b` and no other grant, she adds `b`, a colleague removes `a`, and she is locked out where a key would not be.
- **Let an upsert begin afresh.** A load that corrects a text carries the tags over, and would vouch for them. So an upsert decides only the attributes that it changes.

A hidden document is never self-admitted, so the refusal tells nothing of it. The look-up runs beside the check of the filter and reads the same attributes, so the log's test for overtaken checks covers it too.
Grants without a filter need no look-up, because no patch can change a scope.

## What it costs

A reviewer with the filter `not privileged` adds a tag through Python, on three nodes with 100,000 documents of 100 words. A key with the same grant needs no look-up, and the two took turns.
This was a test build on four cores of a busy AMD EPYC (Zen 5).

| | key | person |
|---|---|---|
| One document, medians of 100 | 15.1, 16.5, 16.2 ms | 18.8, 19.9, 18.7 ms |
| All documents, each with 0 to 7 earlier patches | 0.61, 0.63, 0.64, 0.51 s | 0.77, 1.02, 1.08, 1.16 s |

At first a shard replayed each document that the person had ever patched, and the last of those patches took 3.7 s. Now it reads a document only if one of their patches names an attribute of the filter.
What is left is a second message to each shard, and reading the earlier patches. I have not tried to fold it into the message that checks the filter.

## What it leaves

- **Reading.** A search can't replay every match's history. She gains no document, since she saw it when she patched it. But the second grant goes on showing it, with those of its earlier states that pass its filter, even if a mark later hides it from the first.
- **Upserts.** A writer can already delete a document under one grant and write a copy under another.
- **Histories without their authors.** Splits and restores keep them. An export and an import into a new collection don't.
