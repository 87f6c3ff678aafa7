# Parts that never get a commit

A node that holds parts of a refused or repeated write now asks the log to expire them, and then deletes them. A purge no longer
expires anything itself. Clocks choose the moment, but the ledger alone decides that a commit can't come, so no clock bears on safety.

## The problem

A part is stored before its commit, and may be deleted only when the ledger would refuse that commit. That took 50,000 positions
of the log, and the position stops when writes do. One acknowledged batch of 3 MB, sent again and again under its key,
filled disks of 300 MB for good: each attempt drew a new salt, and so stored new parts.

Purges had the opposite fault. An abandoned part may hold what is purged, so each purge skipped the log's position past every
expiry. That also expired every write in flight in every collection. Four purging clients got 90% of another collection's batches refused.

## Options

Only the last was built. The others lost on paper.

| option | why not |
|---|---|
| Derive the salt from the key, so that a repeat stores the same part | It does nothing for refused writes with new keys. And a part could have two commits, a day apart, which the leases assume it can't. |
| The coordinator tells the holders to let go | A coordinator can die, so a timer is needed anyway. For a repeat it is also unsafe: a late copy of its commit can arrive after the key has been forgotten. |
| Skip positions on a timer, as purges did | It needs no new state. But it leaves the writes in flight only the few positions that passed since the abandoned one, which in a quiet cluster is none. |
| A purge expires only its own shard's writes | Purging clients would still starve the writers of that collection, and each other. |
| **A watermark in the ledger, which `Expire` raises** | Chosen. It refuses exactly the commits that began no later than the abandoned one. |

The watermark is one number for the cluster, so a small abandoned part could expire a large write that is merely slow, again and again.
That is why there are two delays. Normally a holder waits 90 s beyond the call's own timeout, which outlasts a write of 64 MiB at
1 MB/s. It skips that grace when uncommitted parts take a fifth of the room, or when the part is older than a purge of its shard.

A keyed write of 1 MiB or more first asks the log whether it knows the key. That costs one small entry, and saves storing
and indexing the repeat. Smaller writes don't ask, since the entry would cost about as much as the write.

Old logs must replay as they ran, and their later positions depend on each skip. So `Commit` with `purges` still skips, and new purges are another command.

## Results

Three nodes on a busy shared machine, dev profile, one run each.

| | before | after |
|---|---|---|
| 120 repeats of 3 MB, on disks of 300 MB | full for good | all acknowledged, and new writes accepted |
| 120 attempts while a needed replica is down | full for good | all `shard_unavailable`, none `disk_full` |
| 60 writes of 3 MB beside four purging clients | 90% refused | none refused, beside 1,956 purges |

The model check gained a step in which a holder expires a write at any moment, and finds no lost write.

## What it costs

Content that was purged can now stay in an abandoned part for some seconds after `erasing` is empty, until that part is overdue.
In return, a write that is sent again after the purge goes within minutes. It used to stay for 50,000 positions.
