# Checks of the promises

The promises are checked from outside, by someone who wrote none of the code. [The list of promises](the-fixed-list-of-promises.md) keeps only the latest verdicts.
This entry keeps the runs behind them. The latest come first.

## The check of 0.9.0

A model that wrote none of the product's code checked `a44a7b32`, with the profile-guided release build. Later commits were not checked.
All nodes were processes on one busy machine (AMD Zen 5, load 50 to 190), each with a network of its own, TLS and keys.
**No write was lost, and none of 47,373 answers was wrong, under 801 faults.** Two runs raised an alarm, and both were [traced to the checker](#the-two-alarms).
The checker is in `d768c67d`, and `28f68259` takes it out again, since it has no types.

| run | seed | faults | answers checked | verdict |
|---|---|---|---|---|
| 5 nodes, small thresholds, with a second site | 7401 | 160 | 5,280 | the first alarm |
| 34 nodes in three zones | 7402 | 50 | 3,880 | no breach |
| 6 nodes, 15,000 documents in 8,000 families, bulk writes and the top 10,000 | 7403 | 50 | 2,048 | no breach |
| 3 nodes, jumping clocks | 7404 | 57 | 5,664 | no breach |
| 5 nodes that are upgraded from 0.8.0, one of them twice | 7405 | 76 | 6,064 | no breach |
| 4 nodes on ext4, with power cuts, failing disks and a second site | 7406 | 127 | 6,612 | no breach |
| 3 nodes that are upgraded from 0.8.0, small thresholds | 7407 | 38 | 2,071 | the second alarm |
| The same, with its staging corrected | 7407 | 78 | 5,236 | no breach |
| 12 nodes in three zones, small thresholds | 7408 | 45 | 2,736 | no breach |
| 5 nodes and 5 replicas, two old or empty disks at once | 7409 | 55 | 3,700 | no breach |
| 3 nodes: leaders that are cut off, forgetful voters, removals | 7410 | 65 | 4,082 | no breach |

`chaos run` found no breach in an upgrade from 0.8.0 (seed 7400), or with drills, races and splits (7401).

### What is promised, and what held

[The manual](../docs/reference/promises.md) lists the promises, and [the fixed list](the-fixed-list-of-promises.md) numbers those up to 0.7.0. The records have evidence for
P1 to P6, P8 to P13, P15 to P17, P19 to P23, P28, P30 to P38, P43, P46, P48, P50 to P57, P62, P72 to P80, P86, P87, P102, P103 and P105 to P110.
For the others this check has only the outside scripts below, or nothing. It doesn't clear any [known issue](../README.md#known-issues). These are new in 0.9.0, and all held:

| promise | evidence |
|---|---|
| Sharing a tick or a sweep changes no answer | 5,751 answers to bursts of 20 to 120 searches. Searches are delegated on 34 nodes, and from four with small thresholds. |
| No rota or hedge changes an answer | Nodes ran a quarter of the time, and sampled counters show 12,390 failovers. |
| No lost, late or guessed cutoff does | They show 10,708 cutoffs, and 5,283 rescans. A fifth of the starts lose their cutoffs. None was forged. |
| `related` is exact on four nodes or more | About 1,600 searches with many families, most on 4 to 34 nodes. They were made to be dealt out, but no counter shows which were. |
| Several collections answer as one, fresh and within a key's filter, and rerun and verify | 5,367 answers, beside closings, purges and restores. |
| A collection refuses exactly while it is closed, leaves every disk, and opens as it was | 65 closings, some given up, with commands and nodes killed. The disks were searched once in each run. |
| A follower has the first site's hits, never goes back, and refuses changes | Two runs, with faults at both sites. |
| A promotion keeps every write that was backed up, and shuts the first site out | Two, each with a node and the command killed. The first site was idle by then. |
| A client's place is never refused by the cluster that gave it | Four requests in five had one. |

### The two alarms

- **A package was `VERIFIED ONLY IF`.** The run's own rotation took effect between `disclose` and the request for the signers, so every key of the package was retired. That is the documented verdict, as a second reader agreed. The rule was left as it is.
- **One paused node seemed to stop another for a minute.** The upgrade had restarted that other node a second after the pause, so two of three had failed, and [a restarted voter waits](../docs/reference/faults.md#the-faults-that-are-survived). It served once the third was back.
  The upgrade and that trial now take turns, and the seed was run once more. That lock has had no second reader, and is not in `d768c67d`.

### The outside checks

| check | result |
|---|---|
| Conformance: exact, faults, review, growth and limits | All pass |
| Conformance: a firm's matters | Several collections and closing pass. Decimals, sorts by several fields, search by field and explanations are not built |
| 99 reproductions of bugs up to 0.5.0 | 98 hold. One with a bad sector hasn't staged its case since `c8e6a4d2` |
| 63 later finds, and 31 cases of outside files and stores | All hold |
| 31 finds in 0.8.0 | 30 hold. Python still loses an answer at a proxy's GOAWAY |
| 1,900 answers on 160,000 embeddings and 150 small collections, on one node and on four | Bit for bit those of `80a529ca`. The 1,000 that 0.8.0 can give are also its own |

Five scripts needed new staging, which a second reader found as strict: three now send a position, one's store answers 404, and one grows its cluster from one node under 0.8.0.
A sixth has a changed expectation. The family of a document that was deleted with a mark and written again is disclosed only with `--released`.
The cases of scale and of cost, the script for a generated client, the console's finds, the model checks and the simulation were not part of this check.

### What the earlier passes found

They ran on `80a529ca` and `1bf81d00`, with 28 recorded runs and no wrong answer.

| find | state |
|---|---|
| Eleven faults behind a proxy and in deployment had neither a test nor a row in the known issues | Ten are cured in `19102514` |
| A patch with a keyword of 24 MB took 9.4 s of CPU where 0.8.0 took 2.7, in the test for marks of privilege | Cured in `f72340f6` |
| An export handed over the relatives of a purged document whose family is not named after it | `--withhold-families` stops now. The plain export is a known issue |
| A follower that refills told its clients to finish a restore | Cured in `24e330bb` |
| A backup saves keys, revocations and drops only after its slowest collection | Reported, and not checked again |

### What changed in the checker

It began as `465d517c`, whose five changes of rules had had no second reader. Founding is only staging, and the rules for another scope's records and for hidden last versions each still allow one answer. Two were looser than before:

- A load with a key that wrote nothing could name a stale snapshot. It must now be fresh as of the first try, and no resend may be refused after an answer.
- A later page was scored by the first page's `as_of`, which nothing checked. The first page must now be true as of that snapshot.

The new rules for followers were widened after three alarms of the first pass. After a closing at the first site, a follower drops the collection and refills it, so it may say `not_found` or `conflict`.
It may also refuse a rerun whose second snapshot or signing key has yet to arrive. A second reader noted that the first excuse has no end, so only the demand that every follower catches up at the end of a run bounds it.
The checker caught all 35 lies that were planted in a record of `80a529ca`. Until the version had risen, the upgrades had no loads and no confined writers.

## The check of `e54f176a`

A model that tested the core made thirteen recorded runs, on 4 to 34 nodes. No write was lost. The one wrong answer was [a history beside a purge](bugs/archives-and-purges/bug-history-denies-a-document-beside-a-purge.md).
Of the 254 promises, 109 held in a record and 21 in a direct trial, and its own five finds broke 9. It did not try the other 115, or the known issues; the check below has those.

It changed the checker of 0.7.0 in six places, three of them after an alarm. Four rules were relaxed to match the manual: a replacing load is `different` if it would undo a patch, and a confined key's load if any state of the document was hidden;
a later page of `related` is compared without the hidden documents; and a resent load may list as `pending` a record that is now forbidden. `disclose` gets `--accept-contents`, and a package is verified with a list of signers from after it was made.
Before the change for resent loads, the checker caught 20 of 21 planted lies. The other was in a load that lasted 8 s, and was probably true at some moment.

## The check of `6326346a`

A model that tested the core judged 254 promises: those of the fixed list, and more from the guides. In eleven recorded runs, no write was lost and no search was answered wrongly.
They had late requests, holds that raced purges, full disks and memory, slow links, and partitions during splits and moves. One collection of one run went unjudged, since its restore was refused for memory.

| verdict | promises |
|---|---|
| Held in a record | 107 |
| Held in a direct trial, mostly of one small case | 101 |
| Only the project's own tests | 14 |
| Broken by a known issue | 20 |
| Broken by one of its own finds, mostly in the guard against late requests | 11 |
| Not tried, since it needs about 400 machines (P14) | 1 |

It relaxed the checker in three places to match the manual: a resent load may list records as `pending`, a package may fail with a list of signers from before a rotation,
and a later page of `related` is compared without the hidden documents. The checker still caught all 23 planted lies.

## The check of 0.7.0

No run lost a write or gave a wrong answer. The worst find was a false alarm that stopped a healthy cluster under load, which is cured. One of their breaches stays: a purge can't finish on a disk with less than about 40 MiB free.

These ran with release builds, side by side on one machine of 32 cores (AMD EPYC, Zen 5), whose load average was 70 to 120. Each cell has the seed, the faults, and the answers that were checked. None had a breach unless it says so.

| run | `a9a3e30a` | `a2f3755c` | `ebf68b27` |
|---|---|---|---|
| 3 nodes | 740365815; 73; 3,230 | 804495309; 73; 3,333 | 949076280; 52; 1,728 |
| 5 nodes, small thresholds, jumping clocks | 740365624; 50; 2,727 | 804495118; 45; 2,177 | not run |
| 34 nodes | 740365562; 22; 4,212 | 804495056; 19; 2,499 | not run |
| 3 nodes on ext4: power cuts, frozen and failing disks | 740365718; 31; 1,408; **P2** | 804495212; 28; 1,294 | not run |
| 5 nodes, two old disks at once | 740365827; 8; 648 | 804495321; 10; 1,143 | not run |
| 5 nodes, an old and an empty disk at once | 740365365; 8; 921 | 804494859; 10; 973 | not run |
| 14 nodes: power cuts with a node away, or an old one | 740366000; 7; 3,063 | 804495494; 7; 3,035 | 949076465; 5; 2,453 |
| 10 nodes: the same, with `go-on-without` | 740365454; 5; 1,917 | 804494948; 7; 2,422 | not run |
| 18 nodes in three zones that fail whole | 740365403; 30; 16,316 | 804494897; 27; 15,926 | not run |
| 36 nodes, failing hubs | 740365940; 30; 21,755 | 804495434; 29; 21,426 | not run |
| 16 nodes, failing hubs, small thresholds | 740365730; 26; 13,384 | 804495224; 16; 7,111 | not run |
| 5 nodes: passages, `collapse` and batches | 740365546; 46; 1,477 | 804495040; 21; 1,057 | not run |
| 5 nodes: splits, packages and reviewers | 740365392; 33; 1,980 | 804494886; 46; 2,116 | 949075857; 43; 1,859 |
| The same on 6, with small thresholds | 740366106; 49; 1,442 | 804495600; 33; 1,493 | not run |
| The same on 5, with power cuts | 740366252; 63; 1,852 | 804495746; 60; 2,093 | not run |
| The same with no fault, where no request may fail | 740365757; 0; 5,739 | 804495251; 0; 6,020 | 949076222; 0; 2,993 |
| 5 nodes: encrypted archives, exports, lost shards, splits without room | 740365903; 40; 2,009 | 804495397; 54; 2,512 | 949076367; 52; 2,464 |
| The same on 4, through the client, with power cuts | 740366206; 49; 1,885 | 804495700; 61; 2,702 | not run |
| 5 nodes: tokens, changing grants, keys that expire, a provider that fails | 740365974; 50; 1,982 | 804495468; 55; 2,558 | not run |
| 3 nodes whose files exceed their memory | 740365357; 43; 1,465 | 804494851; 61; 2,217 | not run |
| 3 nodes, one disk held at 60 MiB free | 740365715; 35; 2,637 | 804495209; 34; 3,128 | not run |
| The same at 40 MiB | 740365819; 34; 2,801; **P54** | 804495313; 38; 3,922; **P54** | not run |
| `chaos run --drills`, with overlapping losses of disks | 740366141; 21; 8,373 | 804495635; 22; 7,070 | not run |
| `chaos run --races` | 740365673; 34; 2,958 | 804495167; 39; 5,183 | not run |
| `chaos run --splits --drills` | 740365297; 28; 3,694 | 804494791; 24; 3,684 | not run |
| `chaos run`, upgrading from `c7f73982` | 740366177; 49; 2,611; **a breach** | 804495671; 46; 3,779 | 949076642; 46; 4,562 |
| The same with drills and small thresholds | 740365455; 43; 5,026 | 804494949; 34; 3,561 | not run |

With `a9a3e30a`, all 99 reproductions of earlier bugs held, as did the 31 cases of outside files and stores and the 11 of scale. Four of the five conformance checks passed, and that of the limits failed in two of its eight scenarios.
With `a2f3755c`, which has the cures, the reproductions, the 31 cases and all five checks passed, as did 11 cases of scale.
`ebf68b27` has later cures of the salvage, of writes across a split, and of the names of files on S3. It was built without LTO, and only the runs in its column were repeated, on eight cores.

### What it found

| find | cause | state |
|---|---|---|
| Under load and with no fault, a cluster said that its log had lost changes, and waited for an operator. This failed both scenarios of the limits | Since 34c63e46, the copies of a slow commit share one entry. A later copy could be answered before the leader had applied what its sender had already seen, and the sender took that for a log that had gone back | Cured in 56fd54b3: such a copy waits for a confirmation, as a read does |
| During an upgrade, a backup failed with "there is no route" | It began at an upgraded node and went on at an older one. Only its first request explained that | Cured in a2f3755c |
| A node that was behind refused a search for good, because of a grant that had been revoked (P114) | It checked a 403 against the log, but not a 400 | Cured in 517ac35c |
| Uploads to S3 that shared a slow link were cut off | The HTTP library gave up a connection whose window had been closed for 30 s | Cured in a1a5065b |
| After `restore --lost-shard`, no purge of any collection ended (P54) | The damaged files are kept, and no purge can reach them. The steps didn't say to delete them | They say so now, and the run takes that step |
| With 40 MiB free, a node deleted its replicas to erase a purge, and was still named in `erasing` (P54) | To clear its log of recent writes, it needs 32 MiB beside a copy of the unsaved ones, which were 7 MB | Open, and stated in [the limits](../docs/reference/limits.md#disk). The erasure ended once the disk had room |

The cause of the first is from reading. Its test shows that the old code answered without a confirmation, but doesn't stage the alarm. None of the recorded runs met it, since it takes a commit that is slower than 600 ms and a leader that applies later than a follower.

### What changed in the checker

- **P111 was weaker than its promise.** It let a write stall for 90 s, and believed any error that blamed a purge or a cancellation. Those must now be in the record, and ten seconds without an answer are a breach.
  A trial run then failed once, on one search that missed its 2 s. No split was under way, and 17 development builds shared six busy cores.
- **The breach of P2 was the checker's.** A request had gone to a dead node, which it took for running because that node's disk had just thawed. It now keeps the kinds of absence apart. A second reader checked that, and the same record then had no breach.
- The checker is itself checked by lies that are planted in a true record. It caught all of them: 42 for splits, 45 for archives, 30 for tokens and 28 for large files, which each include the 26 common ones.

### What it left out

All nodes shared one machine and one kind of processor. The runs with hubs don't show that hubs carried searches while they failed. No recorded run had S3, a real identity provider, an import, a restore that is interrupted,
a forced recovery, a salvage, or the disks of another cluster. The reproductions and cases have some of those, without load.

## The check of 0.6.0

Someone who had written none of the code checked them at `91a3a26`, which has all the code of 0.6.0, and before that at `20f3a30`, `280170e`, `17af6eb` and `f55e34c`. Earlier checks had found breaches of
[P67](bugs/access/bug-f-unchecked-key-is-incomplete.md) and [P65](bugs/access/bug-f-revoked-key-on-a-full-disk.md), which are fixed.

These ran on one busy machine, with the release build of `91a3a26`. None found a breach. Cases that were staged beside them show the known issues of P11, P49, P74 and P82, and found [one more of P54](bugs/archives-and-purges/bug-f-no-memory-to-erase.md).
One more run, with a node that stays dead, was first counted against P80. Its check waited for a moment when no shard named that node, while new collections kept being placed on it. Its record shows
that all earlier replicas had left after 318 s, and each later one within 21 s. Testers found dozens of bugs in 0.5.0 that such runs don't meet, and each has its entry in [the journal](bugs/README.md).

| cluster and faults | seed | faults | answers checked | writes acknowledged |
|---|---|---|---|---|
| 3 nodes | 353415627 | 49 | 1,978 | 1,172 |
| 5 nodes, small thresholds, jumping clocks | 74553333 | 36 | 907 | 683 |
| 34 nodes | 162092051 | 39 | 3,258 | 2,254 |
| 3 nodes on ext4, with a loss of power, frozen and failing disks | 1039545002 | 24 | 1,023 | 550 |
| 4 nodes on ext4, also with flipped bits, cut logs and full disks | 706677532 | 36 | 1,489 | 833 |
| 5 nodes, two old disks at once | 704764355 | 7 | 776 | 404 |
| 5 nodes, an old and an empty disk at once | 467551758 | 6 | 818 | 410 |
| 5 nodes that shrink, replaced machines | 524466325 | 21 | 1,204 | 825 |
| 5 nodes, foreign and swapped disks, retired seeds, rotations | 95704613 | 34 | 2,313 | 1,266 |
| 3 nodes, forced recoveries, replaced seeds | 590974314 | 33 | 1,585 | 754 |
| 7 nodes, forces without a missing node | 112161304 | 27 | 2,547 | 1,491 |
| 5 nodes that change between 0.5.0 and 0.6.0 | 602241531 | 47 | 2,451 | 1,540 |

`tideline-lab chaos run` found no breach with the same build on 3, 5 and 36 nodes (seeds 89190727, 36409957 and 290562423), or on 5 that were upgraded from `bcd56c1` (95698343).

These ran with `20f3a30`. None found a breach. Cases that were staged beside them and on `280170e` found more bugs: in `salvage`, moves, forced recoveries,
hang-ups, imports and exports. Each has its entry in [the journal](bugs/README.md).

| cluster and faults | seeds | answers checked |
|---|---|---|
| 5 nodes that shrink, replaced seeds, cut logs, full disks | 14712 | 5,533 |
| 5 nodes, retired seeds, foreign and swapped disks | 17085 | 2,907 |
| 3 nodes on ext4, with a loss of power, frozen and failing disks | 23840, 32218 | 3,310 |
| 5 nodes, two old disks at once | 814 | 891 |
| 5 nodes, an old and an empty disk at once | 5039, 4135 | 1,640 |
| 5 nodes, small thresholds, jumping clocks | 1256 | 2,516 |

These ran with the release build of `17af6eb`. None found a breach. Cases that were staged beside them broke
[P74](bugs/log-and-replicas/bug-f-dead-node-stops-a-restart.md) and [P82](bugs/log-and-replicas/bug-f-seed-from-before-its-first-start.md).

| cluster and faults | seed | faults | answers checked | writes acknowledged |
|---|---|---|---|---|
| 3 nodes | 593043599 | 59 | 3,223 | 2,201 |
| 5 nodes, with the checker as it first was | 976075823 | 56 | 3,805 | 2,287 |
| 5 nodes, small thresholds, jumping clocks | 1072280941 | 43 | 2,657 | 1,429 |
| 5 nodes, two old disks at once | 926541132 | 13 | 1,222 | 786 |
| 5 nodes, an old and an empty disk at once | 140922277 | 13 | 1,389 | 860 |
| 3 nodes on ext4, with a loss of power, frozen and failing disks | 598573732 | 63 | 3,071 | 1,418 |
| 4 nodes on ext4, with a loss of power, foreign and old disks | 1049715302 | 50 | 2,386 | 1,307 |
| 5 nodes, foreign and swapped disks, cut logs | 47716647 | 43 | 1,669 | 927 |
| 5 nodes that shrink, replaced seeds | 1034523765 | 19 | 3,712 | 2,307 |
| 3 nodes, retired seeds | 75600126 | 18 | 3,254 | 2,213 |
| 3 nodes and then 8, replaced seeds | 819927223 | 35 | 1,824 | 1,169 |
| 2 nodes | 169544923 | 49 | 1,718 | 1,064 |

The earlier runs were on one machine too, with the release build of `f55e34c`. The last two also had clients that
release holds beside purges and drops, race patches with purges, retry keys after restores, and ask old snapshots with confined keys.

| cluster and faults | seed | faults | answers checked | writes acknowledged | breaches |
|---|---|---|---|---|---|
| 3 nodes | 237208 | 67 | 4,353 | 3,316 | none |
| 5 nodes, small thresholds, jumping clocks | 253618 | 59 | 3,132 | 2,648 | one fetch by the original rule, none by the amended one below |
| 34 nodes | 275838 | 39 | 3,442 | 1,953 | none |
| 3 nodes on ext4, with a loss of power and failing disks | 241022 | 26 | 1,540 | 984 | none |
| 5 nodes, two old disks at once | 219657 | 11 | 835 | 602 | none |
| 5 nodes, an old and an empty disk at once | 248891 | 11 | 1,072 | 785 | none |
| 3 nodes and then 6, replaced seeds, foreign and swapped disks, cut logs | 210677 | 36 | 2,309 | 1,865 | none |
| 5 nodes that shrink and grow, small thresholds, full, foreign and swapped disks, cut logs | 203568 | 23 | 4,306 | 3,401 | none |

One rule of the checker was amended before these runs. It expected `not_found` when a key with a filter fetches an absent id at a snapshot from which
something else was purged. That is now `snapshot_purged`, as for a key with scopes, [so that the key can't tell which id was
purged](bugs/access/bug-d2-hidden-at-old-snapshots.md). The original rule counted one such fetch against P28, P38 and P62. The first six runs were judged by
the original rule, and the last two by the amended one.

`tideline-lab chaos run` found no breach with the same build:

| cluster | seed | faults | searches answered | writes that took effect |
|---|---|---|---|---|
| 5 nodes | 206761 | 48 | 3,973 | 2,955 |
| 5 nodes, upgraded from `bcd56c1` | 232865 | 44 | 3,438 | 2,377 |
| 36 nodes | 274187 | 49 | 5,511 | 3,626 |

## The last check from outside

The release build of `3b5b829` was checked by someone who had written none of it. Clusters of 3, 5, 9 and 36 nodes shared nine machines, through 1,931
overlapping faults and many overloads. [The journal](fault-runs.md#after-backup-requests) has the
details, what was not tried, and the earlier checks.

| promise | held against, on separate machines | breaches |
|---|---|---|
| 1, exact answers, with scopes, sorts, facets and `related` | 103,578 answers and 6,467 reports, all checked, and 7,070 answers sampled from the benchmark's load | none |
| 2, writes and patches last and are seen | 67,398 writes, each listed afterwards by every node; 17 losses of power, 6 of them of all machines | none |
| 3, cutoffs | 15 partitions, and bad networks. Forged cutoffs only in tests and in the simulation | none |
| 4, rejoining | 175 empty, old or damaged disks; 4,137 searches refused as `shard_rejoining` | none |
| 5, never short | 17,082 searches that ended as `incomplete`, and 7,598 acknowledged cancellations | none |
| Errors, receipts, purges and backups | Every reply, 11,149 `overloaded` searches among them; 17,664 reruns, 1,311 purges and 44 restores | none |
| Full disks | 75 full disks, with 6,811 writes refused as `disk_full` | none |
| Rolling upgrades, and more replicas | Five upgrades, each with a node that went back; one of them followed by a fourth replica of every shard | none |
| API keys | 3,890 revocations, and 18,140 later uses of those keys; 15,459 attempts to pass a role, a filter or a scope | none |
| Legal holds | 1,779 attempts to purge or drop a collection that was under a hold | none |
| The audit log | 18,791 answered requests | One write on a full disk had only its first line, an exception that [the guide](../docs/guides/access.md#the-audit-log) had not stated |
| Recovery with no operator | All 14 runs | none |

The simulation passed 100,000 new seeds on `3b5b829`.

## With splits, scopes' chains and the second archive format

Someone who had written none of it extended the recorded check to splits, zones, `disclose` and restores, and ran it on one overloaded machine. No run lost a write or gave a wrong answer. It found five breaches.

| breach | state |
|---|---|
| A filtered key's rerun was told of a purge when the cause was a hidden document | Cured in 1b82d13f |
| Cancelling a split stalled the writes in flight for 5 s, and then failed them | Cured in 96a2bcc1 |
| A purge that raced a hold on one matter was refused as `overloaded` | Cured in 96a2bcc1 |
| So was a cancellation that raced the end of its split | Cured in e5e12a32 |
| A resumed backup had not ended after 120 s (small thresholds, seed 8890811) | Cured in a1a5065b |

In the last, the draft had kept a gap for the one old shard, which was then read from 54 in tiny pages. That took about 90 s, and a node's errand is given up after 91 and begun anew.
That cause is from logs and reading. Old gaps are now divided by the present shards, and [a run outlasts its request](runs-as-jobs.md).

The runs after the cures used development builds. Tokens, encrypted archives and the restore of one shard were not checked under faults. One rule was loosened after it had failed:
a search that a purge cuts off no longer counts against the promise that a split fails no request.
