# An unchanged collection gets a renewed seal

A backup of all collections reads each manifest once, and sends the cluster a digest of each seal. The cluster signs those anew that have not changed, and one file keeps the new signatures.
The other collections are backed up sixteen at a time.

## The problem

2,000 collections took 1,120 s. Each one read every manifest to learn whether the archive was encrypted. Without that, each still took nine requests and several syncs, changed or not.

## What an idle collection needs

| option | outcome |
|---|---|
| Nothing | Its seal covers only the snapshots up to its last backup. A search of several collections, or any with a `snapshot`, uses later numbers, and a restore or a second site would refuse those. |
| A new manifest | Right, but 2,000 writes for each backup, or 5.8 million a day at an interval of 30 s. |
| A signed index of all seals | A restore of one collection would need the whole index or a Merkle proof, and `verify` a second kind of statement. |
| **A new signature over the old files, stored as four fields** | Chosen. A reader puts them into the stored seal and checks it as any other, so nothing after the reader has changed. Without the file each backup is whole, and covers less. |

The manifest therefore stays at version 3, and there is no index of the collections, as had been agreed. An index would save reading the manifests and listing the folders, but that listing is
how a backup notices a missing file.

A renewal keeps the old file of idempotency keys, so a collection gets one whole backup when those have ended.

## Runs under a timer

At an interval of 30 s a busy shard gets 2,880 runs a day, and each backup lists them all and rewrites their manifest. So under a timer, 32 small runs in a row become one gap, which the cluster fills as it
does after a purge. Merging the files themselves would need the secret key. A run is small below an eighth of a full one, so a merge rewrites at most that much old content for every 31 backups. Tiers would rewrite less, for more code.

## What still grows

Each backup of a changed collection fetches all its idempotency keys of the last day, about 1.7 million at 20 writes a second. Keeping them in pieces needs a new version of the manifest.
