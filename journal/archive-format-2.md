# Archives by partition

An archive is binary *runs*, each of one shard's changes for a range of writes, so that all replicas write at once. A small file of *heads* says what each change was, and is enough for the hash chain;
a large one of *bodies* has the content. A restore joins the runs into whole writes again, on many nodes at once, and only the commits wait for each other.

This is the second layout of the files, and its manifest has the version 3. [The reference](../docs/reference/archives.md) has its bytes, and [scopes' chains](scope-chains.md) are its other half.

## The problem

| at `c7f73982` | measured | for 2 billion documents | why |
|---|---|---|---|
| A backup | 9,000 documents a second; 100 µs of CPU each | 60 hours, 7 TB | One node joins the shards' pages into JSON, and one client parses, hashes and compresses it. |
| A later backup | reads the whole archive, and the new writes twice | 7 TB | It checks every file, and must reach the end of the chain before it stores anything. |
| A restore | 7,000 to 11,000 a second | 50 to 77 hours | One batch at a time goes through the log. |
| `verify` of a text search | 45 to 90 µs a document | a week | Two passes for each 100 million ids, and again for each receipt. |

The files are in the order of time, which suits the chain. Nodes, and the question of which version a snapshot shows, both want them by id.

## The options

| option | what speaks against it |
|---|---|
| Today's files, with ranges of writes handed to many nodes | The smallest change, and backups would scale. But every byte crosses the network once more, one shard can't be restored alone, and `verify` must still shuffle all ids. |
| Copies of the segments | The fastest restore. They differ between replicas, change with each merge, and make the verifier read the index that it is checking. |
| A fixed number of partitions, such as 4,096 | A daily backup would make 4,096 files, or 400 times that if the shards don't divide it. |
| Files sorted by id, merged like an LSM tree | `verify` needs no table of ids. But a writer must sort, a restore must sort back, and the chain needs every digest shuffled. |
| Parquet | Any expert has a reader. But its bytes depend on the library's version, and it puts a large parser into the trusted part. `export` already writes it. |
| **Each shard's changes in order, with heads apart from bodies** | Chosen. An archive has several moduli after a split or a restore, which readers must handle. |

Vectors are stored plain. zstd takes them from 3,072 to 2,823 bytes for 3.7 µs, and 2.1 µs at each reading. Text goes from 1,118 to 454 bytes at level 1, in 4.0 µs, and to 389 at level 3, in 6.4.
A document takes 3.6 KB, as before, and its head 39 bytes.

## What the first design had, and the code hasn't

| designed | built instead | what that costs |
|---|---|---|
| A catalog for each partition, and an index in each file | The manifest lists every run, and the heads are the index of the bodies. | About 100 MB of manifest for 7 TB, by arithmetic. |
| Replicas fill themselves from the archive, with a new state and `EndRestore` in the log | Batches go through parts and the old `Restore` command. The log gains nothing, nodes still check the chain themselves, and any two numbers of shards work alike. | Every replica indexes, as in a load. Commits are serial, and a batch reads a range of each partition's file. |
| The command erases from old runs | A purged run is copied from the cluster again, which needs no secret key. | See purges, below. |
| Old runs stay beside new ones | The first backup writes the archive anew, and readers convert old runs to blocks as they go. No writer of the old format is left. | One full backup. A backup through a node of 0.6.0 is refused. |
| A request names a place by a name | The command gives its own `--archive`, and a node compares that with its list. No command changes when an operator adds one. | The same path may be another folder on a node, so a node writes only where it finds the command's draft. |

## A backup

The command holds a *draft*: the runs that it has, and the gaps that it lacks. New writes, a missing file, a purge and an interruption all become gaps, so one loop serves them all.
A gap names a partition and not a shard. The node joins whichever shards overlap it, so a split or a restore needs no code here.

The draft is saved with a digest keyed by the cluster's id, the lineage, the collection's number, the old manifest and the recipients. One comparison thus says that it may be resumed, and that nobody who has only the archive planted it.

Before it signs, the command reads the new heads back and checks the chain. With only a public key it couldn't, so it adds a key of its own to the recipients of the heads.
At first that key was only in memory, so a resumed backup skipped the check, and signed a damaged file in a test. The key now stays in the user's state folder until the backup ends, and its public half is in the draft's digest.
Without it the backup begins anew. A key derived from the cluster's id or from the API key would need no file, but would open the heads for ever to whoever learns those.

**Purges.** A run that is copied again may lack content that a still newer purge has erased. The archive then needs that purge, which may touch the run again. So only the first three seals replace runs.
Later ones mark them, the command says so, and the next backup replaces them. A purge that was acknowledged before the backup began is always erased.
One that comes after its document was read shows in no page. So the command asks for the collection's last purge before it signs, which leads to a newer seal, and again at the end, which leads to a warning.

## A restore

A shard's chain depends on the batch before, and the parts don't. So a node returns the digests of its shares with the stored parts, and the node that the command talks to extends the chains when the batch's turn comes.
A batch that waits holds no memory or slot on its worker, which the batch before it might need. After a failure the oldest batch is sent alone, through the command, and the window halves.

**One lost shard** is fed to one replica's own task between its attempts to rejoin. It needs no new check, since every replica serves only once it has the log's chain for its shard.

**Whose archive it is.** A new cluster knows no key, so only something outside the archive can vouch for it. Demanding a flag always would have broken every restore script. A warning would be silent in exactly the case that matters.
So `backup` notes each seal's signature in the user's state folder, as ssh does with hosts, and any other archive needs the cluster's own key, a list or `--signer`. Signatures are noted and not keys, since a key may be stolen later.

## Figures

`benchmarks/backups.py`, with three replicas, into a folder on one disk. The machine is an AMD EPYC (Zen 5) with a load of 50 to 110, on which eight cores were given priority, so caches and the disk were shared.
`c7f73982` is a release build, and the new program was optimised without LTO. Each cell is the range of three runs, in thousands of documents a second.

| nodes, with one core each | documents | load | backup | restore |
|---|---|---|---|---|
| 6, `c7f73982` | 12,000 | 10.5 to 11.7 | 7.9 to 9.0 | 6.2 to 6.7 |
| 6, `c7f73982` | 120,000 | 10.3 to 12.9 | 8.5 to 8.7 | 5.8 to 7.0 |
| 3 | 12,000 | 6.5 to 9.4 | 37 to 52 | 7.5 to 10.5 |
| 3 | 120,000 | 6.8 to 8.0 | 66 to 73 | 8.2 to 10.7 |
| 6 | 12,000 | 10.1 to 11.3 | 44 to 76 | 13.0 to 15.1 |
| 6 | 120,000 | 13.6 to 20.0 | 101 to 116 | 13.5 to 19.2 |
| 3, with a third of a core each | 50,000 | 2.0 to 2.4 | 19 to 26 | 2.1 to 2.5 |
| 12, with a third of a core each | 50,000 | 7.8 to 8.3 | 52 to 77 | 9.6 to 10.1 |

- The restore was faster than the load before it in 17 of those 18 runs of the new program.
- A backup with nothing new reads the manifest twice and no other file: 16 KB of an archive of 364 MB.
- At half the highest rate of searches, on three nodes of two cores, p99 was 54 ms alone, and 58 ms beside backups of 55,000 documents a second. That is one run, with no search missed.
- Encryption takes a backup from 38 to 41 µs a document to 45 to 52, and from 74,000 to 86,000 a second to 64,000 to 77,000.

The roofline was 11 µs a document, and a backup takes 32 to 38, against 150 before. A profile of the first version had 11 µs in the kernel's fresh pages, 9 in BLAKE3, 5 in compression and 5 in copies.
The content's digest is computed twice, once to check the replica and once for the head, which is 3 µs that could go.

| change | gain by itself |
|---|---|
| A run's files stay in pieces until they are stored | Not isolated. The nodes' CPU fell from 68 to 44 µs between two development builds, on different clusters. |
| Replicas encode the pages that go through the command | From 24,000 to 34,000 a second, on six nodes, to 53,000 to 65,000 in a less optimised build. I had guessed that one node would do for this path. |

### Twelve nodes with cores of their own

**Twelve nodes miss the target of three times the rate of three.** Each had two cores of a quiet AMD EPYC (Zen 3), and all shared one disk with the archive. The build was optimised without LTO.
These are all runs, in thousands of documents a second. A time limit cut the fourth turn short.

| nodes | documents | load | backup | restore |
|---|---|---|---|---|
| 3 | 30,000 | 18.0, 21.1, 20.1, 19.1 | 98, 131, 108, 113 | 23.8, 26.7, 23.7, 18.4 |
| 12 | 30,000 | 32.6, 36.5, 32.8, 32.1 | 147, 175, 169, 156 | 44.6, 51.2, 45.4, 46.0 |
| 3 | 300,000 | 15.8, 20.2, 18.6, 18.5 | 140, 166, 153, 144 | 20.5, 19.5, 20.2 |
| 12 | 300,000 | 42.8, 40.7, 39.0 | 289, 310, 320 | 51.3, 49.1, 51.0 |

At 300,000 documents a backup gains 2.1 times, a restore 2.5 and a load 2.2. At 30,000 they gain 1.5, 1.9 and 1.7. The restore beat its load in 12 of 14 runs, and a receipt reran alike after each.
The largest backup took one second, wrote about 1.1 GB and kept only 12 of 24 cores busy. The two sizes give a fixed cost of 0.1 s and 1.2 GB/s beyond it, so the one disk is the likely limit. That was not isolated.

## Left undone

- Small runs are never merged. Daily backups of 400 shards add up to 292,000 files a year, and 65 MB of manifest. The table below has the cost. Merging needs no new format, since small runs could simply become one gap.
  But a run that is copied again is checked only by its count of changes, so every backup would swap checked files for less checked ones. A bucket with Object Lock would keep both. A backup into a new archive does the same safely.
- MinIO on loopback took backups, purges, rival backups, Object Lock and restores. Nothing was measured on a real S3 or a real network, or with a disk for each node. With batches of 64 MiB and an assumed 30 ms for a commit, 7 TB take an hour to restore, whatever the nodes could do.
- A restore of one shard is tested on real processes, but is not in the simulation, and nor are batches that are stored side by side.

These are 20,000 documents on four shards, in a folder, on the Zen 5 at a load of about 70. Each range is of three runs. The CPU of `verify` goes mostly into passing each small file between threads.

| archive | files | MB | manifest | `verify` | `restore` | the next backup |
|---|---|---|---|---|---|---|
| of one backup | 10 | 71.0 | 3 KB | 0.17 to 0.28 s | 1.8 to 2.0 s | |
| of 1,000 backups | 7,976 | 73.2 | 1.8 MB | 3.4 to 3.8 s | 2.3 to 2.8 s | 0.21 to 0.27 s, and 0.10 to 0.17 at first |
