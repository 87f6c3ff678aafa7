# The next archive format

An archive becomes binary files that each hold one shard's changes for a range of writes, so that all nodes write and read at once. A small file of *heads* says what each change was,
and a large one of *bodies* holds the content. The chain and the documents of a snapshot then follow from the heads alone, and `verify` reads each body once for all its receipts.

This is a design. **None of it is built,** except [the signature](signed-archives.md) that it extends. It is the second layout of the files, and its manifest has the version 3.
Times for single operations were measured on one core of a busy AMD EPYC (Zen 5), five times each, with 200 words of English and 768 random dimensions. Everything else is arithmetic.
[Scopes' chains and packages](scope-chains.md) are its other half.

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

## The files

```text
cases/manifest.json                        the seal, and the catalogs with their lengths and digests
cases/catalog-<digest>                     the runs of one partition
cases/<modulus>-<residue>/<last write>-<digest>.heads
cases/<modulus>-<residue>/<last write>-<digest>.bodies
cases/idempotency-keys-<digest>            those of one backup's writes; it goes when all have ended
cases/secret-<digest>                      the secret and the bases of the scopes' chains
```

A *partition* is the ids whose hash leaves a residue by a modulus, which is how a shard is described. A *run* is a pair of files for one partition and a range of write numbers. It ends at 64 MiB of bodies,
and may end within a write, so that no reader needs a whole write in memory.

The manifest stays JSON, with today's seal. Its `files` is `H("tideline files", [3, …])` over the catalogs, the keys, the secret and the *cuts*. A cut is a write's number with the chain after it, and each backup adds one.
Up to each cut, the runs must cover every id exactly once. The tree has three levels, so the manifest has 40 KB with 400 shards, and a reader of one partition checks only its own branch.
A node already signs any such digest, so the server's part doesn't change. Version 2's runs stay valid as one partition of modulus 1, in their own encoding, so an old archive is extended without being rewritten. The command goes on erasing from those runs itself.

All binary files have one frame. Numbers are little-endian, and `v` is an unsigned LEB128 in its shortest form.

```text
file     "TLAR"; u8 kind; u8 3; u16 0; blocks; an index; u32 the index's length; "TLAR"
block    u32 stored length; u32 plain length; u8 0 for plain or 1 for zstd; the bytes       at most 4 MiB plain, or one record
index    for each block: u64 offset; u64 first record; BLAKE3 of the block (32); v count and 8 bytes of hash for each scope in it

catalog  u32 modulus; u32 residue; then for each run:
           u64 first and last write; u64 changes; for heads and for bodies: u64 length, BLAKE3 of the file (32), BLAKE3 of its index (32)

heads    for each write: v its number less the one before; v count; then for each change, in the order of the ids:
           u8 kind; v bytes shared with the id before; v length and the rest of the id; and for
           1 upsert   the content's digest (32); the scope as a value, or 0; u8 1 if it has a body, or 0 and then the scope's `version` (32)
           2 delete   nothing
           3 purge    nothing
           4 patch    the salt (16); v the edit's place in the table at the start of the block
           5 erased patch   the content's digest (32); v count, and each attribute's name and digest (32)
value    as in the content's digest: a letter for the type, and the bytes, behind v their length

bodies   blocks in pairs, with one record in each for every upsert that has a body, in the order of the heads
           zstd:   v length and the text; v count; for each attribute by name, v its place in the schema and its value; v passages, and their spans
           plain:  the f32s
```

An upsert's head is what a purge leaves of it today. So a purge removes a body and changes no digest. A head has about 45 bytes, or 1.3% of a document, and a patch about 22.

Vectors are stored plain. zstd takes them from 3,072 to 2,823 bytes for 3.7 µs, and 2.1 µs at each reading, which would be a quarter of a backup's and of a verification's CPU for 7% of the bytes.
Text goes from 1,118 to 454 bytes at level 1, in 4.0 µs, and to 389 at level 3, in 6.4. Level 1 is chosen. A document then takes 3.6 KB, as it does today.

## A backup

1. The command takes a seal, and reads the manifest. To show that the cluster continues the archive, it asks for the chain at the last cut, which shards know. Today it reads all new writes for that.
2. For each shard that has news, one replica streams its changes since the cut into runs. With a place that the operator has named in the nodes' configuration, the replica writes them itself.
   Otherwise the command fetches the same bytes, from many shards at once, and stores them unparsed. A request names such a place only by its name.
3. A replica writes again each run that holds something newly purged. It finds those by their ranges of numbers. If it has already erased what a purge after the seal names, the backup goes on to a newer seal, as it does now.
4. The command reads the new heads, and checks that they lead from the last cut to the seal's chain. It writes the catalogs that have changed, has the files signed, replaces the manifest on its condition, and deletes what that doesn't list.

A finished run is noted in a draft of its catalog, so an interrupted backup resumes, on any replica, and progress is the share of changes in finished runs. Drafts hold content too, so each backup first deletes those that a purge has outdated.
With nothing new, a backup reads the manifest and nothing else. `tideline archive check` reads everything, and `--mend` fetches what is damaged. **Mending is then no longer automatic,** so the guide must schedule it.

| for each document | µs |
|---|---|
| Decompress its record | 1 |
| The content's digest, which also checks the replica's copy | 3.0 |
| Compress the text | 4.0 |
| Hash the blocks and the file, at 0.12 µs a KB | 0.9 |
| SHA-256 and TLS for S3, at an assumed 1.5 GB/s in all | 2.4 |
| In all | 11.3 |

That is 88,000 documents or 320 MB a second and core, nine times today's rate through one client. So the network or the disk is the limit: at 100 MB/s from each of 400 nodes, 7.2 TB take three minutes, if the store takes 40 GB/s.
Step 4 is the serial part, at 90 GB and 0.5 µs a change: 17 minutes on one core, and writes can be hashed side by side. A backup runs in the scheduler's lane for long work, one block to a turn, so that searches keep their share.

## `verify`

1. **The chain.** Merge all partitions' heads by write number. Each write's digests are sorted and hashed, on any core, and one thread links them. Stretches between cuts are independent.
2. **Which versions count.** For one class of ids at a time, read its heads into a table. That gives each upsert the snapshots that show it, and its patches, and checks that a purge explains each missing body.
3. **The documents.** Read that class's bodies, in any order and on all cores. Check each against its head, divide it into tokens once, and hand it to every receipt whose snapshot shows it. Merge the collectors at the end.

A class is a residue of the greatest common divisor of the archive's moduli. With 400 shards it has 5 million ids, or 300 MB. If a class is too large, as after a restore from 7 shards onto 16, its heads are first
spread over temporary files by hash. That is one more pass over 1.3% of the bytes, so the whole stays linear.

A text search needs no pass for statistics. It is scored with the receipt's, the true ones are counted alongside, and the two are compared at the end. `related`, families, and the oldest receipts without statistics need earlier passes, which all receipts share too.

| for each document | µs |
|---|---|
| Heads: two readings, the change's digest, its share of the sort, and the table | 0.8 |
| Hash the block, and decompress the text | 1.4 |
| The content's digest | 3.0 |
| Tokens, as `reference` makes them now, with a `String` for each | 10.5 |
| Tokens, if they are only visited | 3.5 |
| In all | 15.7, or 8.7 |
| For each receipt: a vector's score in order, or a look-up of its words | 0.5, or about 0.1 |

The target of 50,000 a second and core is 20 µs, so it is met even with today's tokens, but only just, and on long mail not at all: tokens cost 9 µs a KB. A hundred vector receipts cost 59 µs, which is 6.4 times one with the faster tokens, against a target of 5.
Scoring eight receipts abreast keeps each sum's order and would cure that. Text receipts need one shared table from a word to the receipts that want it, or each would scan all tokens. 2 billion documents then take 5 hours of CPU, so on 32 cores a disk that reads 3 GB/s is the limit, at 40 minutes.

The reader and the verifier become a crate that depends on `model`, `reference`, the JSON of receipts, zstd and BLAKE3. It gets bytes through one trait, and shares no code with `index`. `reference` needs only a `merge` for each collector.

## A restore

Sending 7 TB through parts and the log can't beat a bulk load. Instead `BeginRestore` records the manifest's digest and the place, and each replica fills itself as if the archive were a peer.

1. A replica reads the runs whose partitions meet its own, skips other ids, checks each body against its head, and indexes the changes under their old numbers. Its checkpoint is its progress.
2. The command, or one node, does step 1 of `verify`. That also gives the collection's chain after each write, which shards store, and each new shard's own chain. It hands the first to the replicas, and commits the second with `EndRestore`.
3. The collection opens once a majority of each shard's replicas report exactly that chain.

If the moduli nest, no byte is read in vain, except that a parent's runs are read by each child. If they don't, every shard would read everything. Then each run is read once, by any node, which sends the changes on to their shards. The same path serves a
command that has the archive on its own disk. Indexing takes about 105 µs a document, so a restore is a bulk load less the JSON, and only one replica of each shard should index, while the others copy its segments.

**One lost shard** is filled the same way, and must reach the chain that the log has for it. That works if it has had no write since the backup, or if the parts of those writes still exist. Otherwise the missing writes are named, and the shard stays lost: anything else would give wrong answers under old snapshot numbers.
The archive may also hold content that has since been purged, and the log doesn't know those ids. Such a purge is one of the missing writes, so the same rule covers it.

## Encryption

Each file but the manifest can be an `age` file, for recipients that the manifest names. Digests are of the stored bytes, so `archive check` needs no key. Replicas write purged runs again from their own data, and so need only the public key.
Two steps do read: the check of new heads and the change of a catalog. So heads are checked as they pass through the command, and catalogs, which hold no ids, stay plain. `age` works in chunks of 64 KiB, so blocks can still be read alone.
A restore by the nodes needs the secret key in their configuration; without that it goes through the command.

## What the cluster's version must carry

A backup needs nothing in the log: only a new request to replicas, which must wait for the version since older nodes drop it. A restore needs the place and the digest in `BeginRestore`, a state for a replica that is filling from an archive,
and `EndRestore` with the shards' chains. Partitions are described by modulus and residue from the start, so splitting changes nothing here. Version 5 already has the signed list of files, and the chain with each idempotency key,
which a restore checks during step 2. The fields for scopes are in the layout now, so that it need not change twice.

## The order of work

1. A linear `verify` with shared passes, on today's files: it spreads heads over temporary files, and needs no new format. It removes the week.
2. Stop reading old files in each backup, ask for the chain at the cut, and add `archive check`. That too needs no format.
3. The frame, heads, bodies and catalogs, with a fuzzer, a test of every cut and flipped bit, and a second reader in Python that is written from the reference alone.
4. Backups through the command, from many shards at once, and purges. Restores through today's path, by merging the runs. Port the tests that know today's files, and plant a fault in each.
5. Places in the nodes' configuration, and backups by the nodes.
6. Restores by the replicas, and then of one shard. This is the riskiest step, since it is a new way for a replica to come by its data, and it goes into the simulation first.
7. Encryption, and merging the small runs of daily backups, of which 400 shards make 290,000 files a year.
