# An archive has an id, and only write-once records

A collection's manifest is no longer replaced: each change adds the next numbered record. A writer wins its number by listing, so this needs no lock and no
conditional write. The root has an id that the cluster's log remembers, so a missing mount is refused and not taken for a new archive.

## The problem

A model that tested 0.9.0 against network folders, stores and disks lost a closed matter's only copy in five ways. Three came from inferring a fact that nobody had
recorded: a lock showed that new files were ours, a path showed which archive it was, and the manifest was whichever put came last.

## How a writer gets its number

| option | why not |
|---|---|
| Lock a file, not the folder | Some mounts keep that local too, a stalled client loses its lease, and a bucket has none. |
| Create the next number by a hard link or a conditional put | This was the plan. SMB shares may have no links, and some stores reject conditions or ignore them without a word. `close` would have to probe for that and refuse, and backups would stay unsafe there. |
| Name each record uniquely, and list for rivals | At most one writer sees itself alone, but a reader who finds two of one number can't tell which did. |
| **Claim the number, list, store the record, list again** | Chosen. It costs a put, two listings and a deletion more than a conditional put. |

The second listing is needed in any design that deletes old records, since a stalled writer can then create a number again. A writer that sees a higher claim after its record goes on
with a still higher number. If it gave up instead, two rivals could both fail. A store that can is still asked not to overwrite a record, which helps if its listings lag.

A record that was only read may yet be passed over, if the listing has a higher claim. So whatever can't be undone rests on a record that the command has added, or that is *settled*.

The first number is the time in seconds. With 1, a mirror that never deletes would keep serving the old records of a folder that had been deleted and begun anew.

## What may be deleted

A file that was there before a record which this command has added, and that the record doesn't list. That holds only because names have nonces and a draft is tied to its base's number,
so no later record can list an older file that its predecessor lacks. The plan was to delete nothing when a backup gives up. But a matter that is dropped during its first backup would then
have left files that fail every check. So such a backup adds a copy of the newest record first, or one without a manifest.

`manifest.json` is a stub that 0.9.0 refuses. A copy of the newest record there would have suited old readers, but a late put could make it wrong, and two files would have claimed to be the truth.

## The id

The log keeps up to 4,096 pairs of a location and an id, from cluster version 8 on. A location may have several, so disks that take turns need `--new-archive` once each.
We first meant to compare ids where a closed matter or a follower names its archive. But a copy has the same id, and a backup into a stale copy would then fail for every closed matter. So those compare locations.

The root's recipients were to replace the reading of all manifests. Nothing signs them, though, and collections may differ in theirs. They count only where no manifest has any, and only if the log has their digest.

A reader whose access policy hides the root sets `TIDELINE_WITHOUT_RENEWALS=true`. `.renewals` is the one file that is still replaced: each entry is signed, and an older one only covers fewer snapshots.

## Checks

`series/tests.rs` runs three writers on 4,000 seeds, with stalls, failures and late repeats. It fails if either listing, the check of the base, or `is_settled` is left out.
`tests/test_rival_commands.py` stops a real backup or closing at each of its requests in turn, runs a rival, and at the end sends every change again. All nine of its cases fail with 0.9.0.
No real NFS, SMB or S3 was used.

## Cost

Requests to a bucket in memory, and calls of `fsync` in a folder, for 100 collections of one shard and one document. The machine (Intel Xeon, Emerald Rapids) was too busy for timings,
so `benchmarks/backups.py` and `closing.py` were not run. The counts include the records of owners, which came at the same time.

| | requests, 0.9.0 | now | listings among them, 0.9.0 | now | syncs, 0.9.0 | now |
|---|---|---|---|---|---|---|
| first backup | 1,805 | 1,920 | 202 | 812 | 1,101 | 1,305 |
| nothing new | 507 | 711 | 202 | 407 | 2 | 2 |
| one more write in each | 2,507 | 2,713 | 402 | 1,009 | 1,100 | 1,200 |
| `check-archive` | 1,602 | 1,807 | 101 | 304 | 0 | 0 |
| closing one | 49 | 64 | 4 | 19 | 15 | 32 |
| opening one | 7 | 9 | 1 | 2 | 0 | 0 |

Amazon bills a listing as it does a put, at about twelve times a read, so a timer over idle collections costs about twice as much. A backup's extra cost doesn't grow with its collection.
A closing's does: it syncs each file, and reads the archive once from the disk.
