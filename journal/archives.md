# Archives

A backup holds a collection's writes as compressed JSON lines, and not its index files. It can therefore be restored
onto any number of shards, read without this program, and used to verify an answer without trusting the index. A restore
commits the writes under their old numbers, so old receipts still name the right snapshots.

## Writes, not segments

Copying segment files would restore faster. But they differ between replicas, change with every merge, are tied
to a shard count, and would make the verifier trust the index that it is checking. An archive is the writes, as
JSON lines in zstd, read through the HTTP API. `zstdcat` will open it when this program is gone.

Only the seal is signed. Each file must carry the hash chain from its predecessor's end to its own, and is
checked on every read, so the verifier can read backwards: the first change that it meets for an id is the one
that counts, and it keeps only hashes of ids.

The seal is needed because of purges. A receipt's chain covers nothing after its snapshot, so anyone could
append a purge to excuse a missing document. A forger can still seal with a key of their own, which is why the
verdict says `NOT CHECKED` unless it is given the cluster's keys.

A purge's entry in the history names the earlier writes that it reaches, so a backup fetches only those files
again. If a purge overtakes a backup, the backup goes on to a newer seal; otherwise it would hold erased content
without the purge that explains it.

## Old numbers in a new log

A write's number is its position in the log, and a new cluster's log is short. An offset for each collection
would have put two kinds of number into every comparison of a write with the ledger. Instead the whole ledger's
positions skip ahead: position = Raft's index + `skipped`, which is one line in `consensus`.

One commit for each old write would make a restore as slow as the years that it replays. A commit carries a run
of up to 2,048, and takes effect only if the collection's chain is the one before the run. That also makes it
safe to repeat and to resume. The collection opens when its chain is the seal's.

## Speed

50,000 documents of 768 dimensions, one node with 4 threads, the dev profile, at a load average of 90. One run each.

| | wall time | |
|---|---|---|
| backup | 6.7 s | 175 MB in 26 files; the data folder was 261 MB |
| restore, from 4 shards onto 7 | 9.7 s | |
| verify a text search | 3.7 s | 679 MB of memory at most |
| purge one document, until `erasing` is empty | 1.6 s | |
| the backup after it | 0.7 s | 9 MB written |

Each of these goes through one process. At these rates 2 billion documents take days, and the verifier would
read the archive 20 times for each pass. Backups by ranges of numbers in parallel are the next step; nothing
larger than this was tried.
