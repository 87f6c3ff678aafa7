# A load's first answer

A load with an idempotency key puts its answer into its commit, and the voters keep it with the key. Every try, the first too, reads its answer from there.
So a resend gets the first try's answer, whole, whatever has happened to the documents since.

## The problem

A resend asked the shards what the first try had written, and judged the other records anew, or as of that write if they would now be written. After four repairs, a recorded check of 0.8.0 still found:

- With a key that has a filter, a skipped record whose document had been purged and redacted came back as `pending`. `import` then wrote the purged text over the redaction.
- A record whose document was corrected while the first try ran came back as `pending`, since that try had judged at its plan's snapshot and not at its write.
- Of 1,594 resends, 112 were not wholly true at the snapshot that they named. The checker needed 50 lines for the rule.

## Options

| option | why not |
|---|---|
| Keep the plan's snapshot, and judge again there | 8 bytes a key, and it cures the second find. But a purge erases what was compared, which is the first. Nor can it give what the model refused, or what contention left pending. |
| Keep only which records were pending | It is safe, but the other lists would still change from try to try. |
| Keep the answer in the shards, beside the write | A load that writes nothing has no part, and splits, merges and archives would each have to carry it. |
| Keep the JSON | It is as large as the ids, and puts them into the log. |
| **Keep an outcome for each record, without its id** | A resend has the ids. |

## Decisions

**The form.** It is the distinct outcomes, and an index for each record, in zstd. The records are in the order of their ids, because a key's fingerprint ignores their order.

| records | all alike | two outcomes at random |
|---|---|---|
| 1,000 | 67 bytes | 319 |
| 10,000 | 68 | 2,118 |
| 100,000 | 72 | 19,653 |

**The bound** is 256 KiB. An answer that would be larger is halved until it fits, and the other records are `pending`, which every client already handles. Refusing the load would have made a batch's fate depend
on how its records differ. Answers count towards the memory of the keys, so the existing guard bounds their sum.

**A load that writes nothing takes its key too.** Before, only one with `replace` or `bring_back` did, by an empty write that moved the snapshot on. Doing that for all would let a repeated import change the snapshot.
So such a commit changes only the voters' table. It costs no more entries, since looking the key up took one as well.

**Reading it back** is one call to a voter, and a local one on a voter. It replaces a round to all the shards, so a resend is answered even while a shard is down. Putting the answer into the commit's outcome would save the call,
but every outcome is a number, all the way from the state to the route.

**The mask.** A model's reason for refusing a text may quote it, and no purge reaches the log. Leaving the reason out would make the resend differ. So the answer is masked with a hash of the key and the request,
which is stored nowhere. Whoever can guess both can read it. For a record without a text, whose stored text the model quotes, that takes only the key and the ids; our clients' keys are random.

**Keys from before version 7** have no answer. Their resend lists the write from the shards, and judges the rest anew. If it would now write a record, it is a `conflict` that names the write, and never `pending`.

## What it costs

In an unoptimised build on a busy machine, one run each, loading the same records again took 0.10, 0.52 and 4.1 s without a key for the three sizes above, and 0.11, 0.52 and 4.7 s with one. That includes the request's digest, which a key needed before.
