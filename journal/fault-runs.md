# Real processes and real machines under faults

A checker records what clients send and receive while real nodes are killed, paused and cut off, and then holds the
record against each promise. Writes carry their numbers and answers their snapshots, so it needs no search for a
linearization. This entry lists each run, what it found, and the reviews of tests that their authors had changed.

The simulation has a fake disk and network, one thread, and no HTTP. `tideline chaos` covers what that leaves out.
Its load and checker were written from the specification and the documents, before reading the engine.
[docs/reference/promises.md](../docs/reference/promises.md) lists the promises.

## Decisions

- **No search for a linearization.** A write's reply carries its number and an answer carries its snapshot, so the
  order is given and only has to be checked: two passes over a file. No general checker was tried.
- **A write in doubt is asked again, not guessed at.** It is sent with its key in the audit and learns its number,
  whether it took effect long before or only then. The price is that writes without a key go untested here.
- **A witness in every write.** The adversary rewrites a few ids all the time, which would paper over a lost write
  within a second. One more document, which nothing overwrites, keeps the loss in sight until the audit.
- **Errands start on a timer**, so one paused node can't stall all the clients.
- **The record holds raw replies**, not the Rust client's types, which would drop a stray `hits` beside an error.
- **A purged document is deleted first.** A purge has no key, so one in doubt never learns its number. This way it needs
  none: it changes no snapshot's content, only what may be read.
- **Overlaps are counted, not assumed,** from what each node says of itself ten times a second.
- **A strict rule for cancelling.** If the cancellation got 200, the search must not. A complete answer would harm
  nobody, but the API says otherwise, and this was the one rule that the system broke.

## On separate machines

Nine virtual machines of 2 cores, and a tenth for the clients: 120 errands a second, the dev profile, five voters,
three replicas. Every other node had the small thresholds. Power loss dropped unsynced writes.

| | first run | second run |
|---|---|---|
| commit | `d4388d5` | `5035b9b` plus the fix `f0a0fc0` |
| seed, minutes | 101, 9 | 102, 14 |
| power loss, one machine | 13 | 22 |
| power loss, all nine | 9 | 14 |
| kills (of the leader) | 12 (3) | 33 (16) |
| pauses (of the leader) | 9 (2) | 32 (16) |
| partitions | 6 | 19 |
| one-way partitions | 8 | 22 |
| spells of reordered and repeated packets | 6 | 5 |
| slow disks | 11 | 19 |
| spells of full disks (disks filled) | 12 (53) | 24 (63) |
| clock jumps, of 30 s to 15 months either way | 14 | 22 |
| empty disks, old disks, flipped bits | 5, 2, 3 | 1, 5, 5 |
| machines replaced, with no `marks` | 0 | 2 |
| **faults that struck** | **110** | **225** |
| writes that took effect | 11,072 | 18,283 |
| searches answered, and checked | 37,568 | 57,252 |
| of those, by a node last seen unready | 4,569 | 10,564 |
| searches refused or unanswered (some on purpose) | 11,986 | 21,851 |
| **wrong answers, short answers, lost writes, stale reads** | **0** | **0** |
| cancelled, yet answered | **5** | 0 |
| nodes that crashed, or needed an operator | 0 | 0 |

**The stale voter**, in both runs. Voters 4 and 5 were cut off while the rest wrote on (second run: log position 586
against 653). Voter 3 then got a disk from before the cut, and was joined to 4 and 5 while 1 and 2 were cut off.
Those three are a majority, and none had the writes. Every node said `no_quorum` until the partition healed, and
voter 3 said why: "waiting for more voters: nodes [3, 4, 5] answer".

**A replaced seed.** The first voter's machine was destroyed for 35 s, and its vote moved. Then all nine lost power,
and it started with them, empty and with no mark. It joined the cluster, and founded no second one.

### What fell short

- Disks were lost less often than planned: 6 and 13 such faults were skipped, and are not counted, because some
  node was still not ready after 10 s. The logs show copies under way. A node with the small thresholds hands out
  4 KiB at a time, and over reordered links and disks of 60 operations a second one shard took more than a minute.
  We put it down to that, since each run ended with every node ready. Seed 20, below, says otherwise.
- The corpus is some 30,000 documents. Nothing here says how long a large shard takes to rejoin.
- Neither run had receipts, purges or restores, which came to the load later.

## A third run on separate machines

Nine machines of 4 cores and one for the clients, the release build, 140 errands a second, seed 103, eight minutes.
It began on `8849137`. After five minutes all nodes were killed and started on `801e8e9`, which mends what the
[simulation](simulation.md) had just found.

| faults that struck | 194, of which 87 on `801e8e9` |
|---|---|
| old disks, empty disks, flipped bits | 21, 10, 4; one more was skipped |
| power loss of one machine, of all nine | 11, 7 |
| kills (of the leader), of all nine | 28 (14), 1 |
| pauses (of the leader) | 38 (15) |
| partitions, one-way partitions, spells of bad links | 5, 5, 6 |
| full disks, slow disks | 16, 3 |
| clock jumps, drains | 30, 9 |

| overlaps, as the record shows them | |
|---|---|
| rejoins of a shard that was moving | 13 |
| leaders lost during a bulk load | 21 |
| top-10,000 searches during a partition | 52. In the whole run, 704 had as many hits |
| purges during a rerun | 228 |
| backups while some node merged | 116 of 231 |

**No breach**, in 12,541 writes, 36,580 answered searches, 3,425 reruns and 228 purges. No node ended by itself. All four
collections were then restored from their archive onto other shards and listed, and 12 receipts verified. The stale voter
was staged again, at position 50,657 against 50,881: every node said `no_quorum` until the partition healed.

We had planned 12 minutes and 200 faults, and time ran out. No machine was replaced this time, and the whole run was not
repeated on `801e8e9`. The largest collection had some 20,000 documents. The count of leaders includes any change of leader.

On one machine, `801e8e9` then passed `tideline chaos run --seconds 100` on seeds 301 to 306: 353 faults, no breach.

## After relays and the work on speed

Two clusters side by side, on the release build, in three rounds of seven or eight minutes with no fresh start between them.

- **36 machines**, so that searches go through relays: five of 2 cores and the rest of one, five voters, the usual thresholds, 120 errands a second.
- **Nine machines** of 2 cores, three voters, the small thresholds on every other one, 100 errands a second.

A fault came every two or three seconds, and half or more of those on one node struck whoever led or voted at the time. Every node is
a relay. Partitions, bad networks and power loss to all struck both clusters at once, and are counted for each.

| machines, seed | 36, 601 | 36, 603 | 9, 602 | 9, 604 | 36, 605 | 9, 606 |
|---|---|---|---|---|---|---|
| commit | `1e98894` | `1e98894` | `1e98894` | `1e98894` | `a00251c` | `a00251c` |
| kills (of the leader) | 59 (13) | 57 (18) | 28 (9) | 28 (5) | 50 (14) | 29 (11) |
| pauses (of the leader) | 58 (17) | 52 (8) | 32 (11) | 32 (10) | 55 (10) | 23 (11) |
| power loss of one machine, of several or all | 9, 2 | 5, 7 | 5, 2 | 3, 2 | 8, 2 | 3, 2 |
| one node cut off, one way or both | 24 | 37 | 27 | 18 | 26 | 14 |
| one link cut, one way or both | 33 | 22 | 19 | 11 | 27 | 14 |
| partitions of groups, one way or both | 10 | 10 | 10 | 10 | 13 | 13 |
| spells of delay, loss, reordering or slow disks | 11 | 8 | 8 | 3 | 8 | 3 |
| empty disks, old disks, flipped bits | 6, 13, 8 | 8, 10, 3 | 8, 8, 3 | 6, 2, 1 | 10, 10, 5 | 0, 7, 5 |
| stale voters, replaced machines | 3, 0 | 2, 1 | 3, 0 | 2, 1 | 2, 0 | 2, 0 |
| clock jumps, drains | 9, 12 | 12, 8 | 2, 4 | 7, 8 | 8, 12 | 5, 8 |
| **faults that struck** | **257** | **242** | **159** | **134** | **236** | **128** |
| rejoins of a shard that was moving | 30 | 11 | 12 | 16 | 43 | 24 |
| leaders lost during a bulk load | 22 | 33 | 16 | 19 | 19 | 15 |
| top-10,000 searches during a partition | 65 | 79 | 52 | 49 | 73 | 51 |
| purges during a rerun | 230 | 208 | 150 | 155 | 170 | 153 |
| backups during a merge | 109 | 98 | 111 | 115 | 77 | 102 |
| writes that took effect | 12,511 | 12,598 | 9,671 | 9,908 | 10,688 | 8,635 |
| searches answered, and checked | 37,331 | 34,373 | 27,433 | 28,561 | 31,562 | 25,451 |
| **breaches** | **0** | **0** | **0** | **0** | **0** | **0** |

No node ended by itself. The audit began about 20 s after the last fault, and found every node ready, except once, when it waited 8.7 s.
Most drains were of voters, so votes moved throughout.

**Larger corpora**, on the 36 machines and through all of those faults:

- `tideline bench` searched three, of 100,000 to 400,000 documents, and twice offered 4,000 searches a second for 20 s, so that most were
  refused. All 3,842 sampled answers were right. Two of the corpora had 100,000 rows to a shard, and mostly deep vector searches.
- We expected those to make guesses miss. On one local node with a line of logging, nearly every search guessed and **none swept again**,
  even with `--shape winners-last`. So we added 300,000 vectors of small integers, clustered in eight groups that each lean their own way.
  Their scores are exact in any order, so numpy gave the answers, with no code of ours. On the local node 84 of 237 such searches swept
  again. On the machines all 17,195 answers were right, for k from 300 to 10,000.

**The stale voter.** In 10 of the 14 stagings no node answered a read. In three, a planned power loss had restarted a voter with the writes
a few seconds early, and in one the others came back while we asked. Then reads were answered, as they may be, and none was stale.

**What fell short.** At this rate of faults, 16 to 34% of the benchmark's searches were refused or took over a second. No disk was filled,
no machine was replaced on `a00251c`, and 58 losses of a disk were skipped since another was still lost. Nothing counts relayed frames: that
they were relayed follows from the cluster's size.

## After relayed writes, the door and the ring

Nine machines of one core and one for the clients, the release build, 120 errands a second, five voters. Each round began on empty
disks. 36 nodes were four to a machine, so they relayed with the usual thresholds. In turn with a trickle, `tideline bench` offered 2,500
to 6,000 searches a second for 10 s, so many faults struck during an overload. We ran it all on `dfa8338`, and again on `d624f75`,
which changed admission.

| nodes, thresholds | 9, small | 36, usual | 9, usual |
|---|---|---|---|
| seed, seconds of faults | 901, 200 | 902, 200 | 903, 90 |
| kills and SIGTERMs (of the leader) | 43 (12) | 37 (12) | 21 (6) |
| pauses (of the leader) | 49 (13) | 45 (21) | 19 (4) |
| power loss of one machine, of all nine | 5, 2 | 3, 4 | 2, 2 |
| partitions, some one-way or of a few links | 10 | 10 | 2 |
| spells of a bad network or a slow disk | 4 | 5 | 1 |
| empty disks (two with no `marks`), old disks, flipped bits | 4, 1, 9 | 7, 5, 2 | 3, 1, 3 |
| full disks, clock jumps, drains | 4, 7, 9 | 3, 6, 10 | 1, 2, 5 |
| **faults that struck** | **147** | **137** | **62** |
| rejoins of a shard that was moving | 18 | 18 | 29 |
| leaders lost during a bulk load | 29 | 22 | 12 |
| top-10,000 searches during a partition | 15 | 9 | 23 |
| purges during a rerun | 58 | 86 | 36 |
| backups during a merge | 20 | 30 | 15 |
| calls relayed since each node's last start | 7,495 | 37,416 | 122 |
| writes that took effect | 3,879 | 5,378 | 2,360 |
| searches answered, and checked | 8,735 | 9,044 | 5,624 |
| searches refused as `overloaded` | 6,103 | 7,812 | 1,221 |
| the benchmark's sampled answers, all right | 501 | 346 | 340 |
| **breaches** | **0** | **0** | **0** |

That is `d624f75`. No node ended by itself, and all were ready when the audit began, 3 s after the faults. On `dfa8338` the first two
shapes (seeds 801 and 802, 270 s each) had 362 faults, 11,423 writes and 18,621 answered searches, and no breach.

**What fell short.**

- **An overload during faults leaves little served.** The 36 nodes answered 19 to 120 of the benchmark's 4,000 searches a second in time, against
  755 once the faults and the recorded load had ended. In one trickle of 80 a second, 63% were refused. The median machine was 57% busy at the one
  look that we took. We didn't find how much is owed to admission and how much to a fault every 1.5 s. No answer was wrong.
  One cause was [found and mended later](the-door.md#faults-during-an-overload).
- The stale voter was staged on machines only on `dfa8338`, and on `d624f75` only on one machine. No machine was replaced; a node lost its
  `marks` instead. The largest corpus had 60,000 documents, so no scan guessed its cutoff on purpose.

**Admission had a fault of its own,** which no promise covers and so no checker saw. With one collection's only replica paused for 12 s, an idle
cluster refused 423 of 480 searches of *another* collection; the code before refused 15. It refuses none since `84fdd0a`: see [the door](the-door.md).

**One false alarm.** On a very busy machine the checker reported that a restored collection was never listed. With the small thresholds each
document of a shard takes a round trip, so that listing took over the 10 s for which the client waited. Started again, the cluster listed the
same 11,401 documents as before the restore. The client now waits as long as the audit does (`719337d`, read and accepted by someone else).

## After the quicker copies

The release build, 120 errands a second, and beside them the benchmark's trickles and overloads. Three nodes had a machine of two cores each; the others shared
nine machines of one core. Each round began with a stale voter and a shard's lone replica, and then had a fault about every second.

**The first check, on `977c70a`, found one breach** in 16,615 writes and 35,648 answered searches (seeds 1101 to 1104). With all three nodes draining, creating a collection
got a final 400: "replicas: must be from 1 to 0". Reading that rule showed worse: with one or two of them draining, a new collection silently got fewer replicas, for good.
No earlier run had drained several nodes of so small a cluster. `c3b7be3` refuses both for as long as the drain lasts, and we repeated the check on it: seed 1104
with the same faults, and the other rounds with new seeds and 30 s shorter.

| nodes, thresholds | 3, usual | 9, small | 36, usual | 9, usual |
|---|---|---|---|---|
| seed, seconds of faults | 1104, 140 | 1105, 170 | 1106, 190 | 1107, 130 |
| kills and SIGTERMs (of a node that claimed to lead) | 27 (4) | 49 (10) | 54 (9) | 28 (5) |
| pauses (likewise) | 27 (9) | 32 (7) | 39 (6) | 17 (6) |
| power loss of one machine, of all | 2, 2 | 4, 2 | 4, 2 | 2, 2 |
| partitions; spells of a bad network or a slow disk | 3; 0 | 5; 2 | 5; 2 | 3; 1 |
| empty disks, old disks, flipped bits; staged losses | 0, 1, 2; 2 | 4, 5, 3; 2 | 3, 2, 4; 2 | 2, 2, 1; 2 |
| full disks, clock jumps, drains | 2, 2, 5 | 4, 7, 3 | 7, 11, 3 | 3, 6, 4 |
| **faults that struck** | **75** | **122** | **138** | **73** |
| rejoins of a shard that was moving | 0 | 11 | 26 | 34 |
| leaders lost during a bulk load | 6 | 25 | 29 | 14 |
| top-10,000 searches during a partition | 5 | 8 | 5 | 15 |
| purges during a rerun | 28 | 26 | 41 | 35 |
| backups during a merge | 8 | 20 | 25 | 14 |
| writes that took effect | 3,246 | 2,680 | 4,560 | 2,816 |
| searches answered, and checked | 6,487 | 6,083 | 3,521 | 4,441 |
| searches refused as `overloaded` | 1,446 | 6,158 | 12,036 | 2,975 |
| the benchmark's sampled answers, all right | 348 | 247 | 88 | 225 |
| **breaches** | **0** | **0** | **0** | **0** |

No node ended by itself. On one machine, with 3 to 12 nodes and 120 s each, seeds 1111 to 1118 on `977c70a` had 534 faults and seeds 1121 to 1128 on `c3b7be3` had 470, with no breach.
The fix did fail the short test of three nodes, whose restore during a drain had passed only by losing a replica. That restore now asks for as many as there is room for.

**What fell short.**

- **An overload during faults still leaves next to nothing served.** Of 2,500 to 4,000 searches a second, 0 to 270 were answered in time, and under 2 on the 36 nodes, which
  then missed most of a trickle of 60 too. In the first check, on other machines, it was 12 to 794. We didn't find why the two differ. No answer was wrong.
- 68 losses of a disk were skipped, mostly since another's node was not ready yet. No machine was replaced; three nodes lost their `marks` instead.
- In the first check, the benchmark's samples of seed 1103 were not checked in time, and some of its runs didn't start while a machine was down.

## After patches, groups and the scheduler

Someone who had written none of this read the load first, and found that it missed much of what was new. Few writes shared a group, and none was
put in one with a write that had to be refused. Patches never met a missing document, patches by filter had no scope, and every request was
HTTP/1.1 from one user. The load now has all of these, and reruns a report during each purge.

**That found one breach** (seeds 7201 and 7202). `explain` of an expression without patterns asked no shard, so it answered at a purged snapshot, where
a search is refused. Nothing of the document showed. It now asks the shards if there has been a purge since that snapshot, and both seeds pass.

The runs below used the optimised development build. Each commit's clusters ran at the same time on nine machines of two or three cores, with the clients on
a tenth. So they shared their losses of power (4 or 5, of which 2 hit every machine), partitions (2 or 3, one of them one-way) and a bad network. The first
two commits also had a slow disk, and a clock that jumped by two days. Meanwhile single nodes were killed and paused, and one voter kept losing its disk.

| commit | nodes, thresholds | seed | seconds | writes | searches checked | searches `overloaded` | breaches |
|---|---|---|---|---|---|---|---|
| `83dd909` | 3, usual | 7601 | 185 | 9,514 | 14,041 | 1,168 | 0 |
| | 9, usual | 7602 | 185 | 9,822 | 15,664 | 86 | 0 |
| | 9, small | 7603 | 185 | 7,294 | 12,218 | 3,531 | 0 |
| `79c79c4` | 3, usual | 7901 | 195 | 17,145 | 21,690 | 3,890 | 0 |
| | 9, usual | 7902 | 195 | 13,817 | 21,296 | 267 | 0 |
| | 9, small | 7903 | 195 | 6,703 | 11,736 | 1,790 | 0 |
| | 36, usual | 7904 | 195 | 9,031 | 13,685 | 154 | 0 |
| `8a2ada2` | 3, usual | 8301 | 125 | 8,334 | 9,437 | 3,460 | 0 |
| | 9, small | 8302 | 125 | 3,438 | 6,136 | 2,109 | 0 |
| | 36, usual | 8303 | 125 | 5,784 | 8,345 | 134 | 0 |

No node ended by itself. On one busy machine, seeds 7801 and 7802 on `79c79c4` and 8201 and 8202 on `8a2ada2` had 215 faults and no breach. Nor had ten earlier runs with
3 to 34 nodes. One more, of seed 7401, ended without a verdict when a node got a SIGHUP, probably from the shell that had started it; the seed was run again.
The simulation passed 2,000 new seeds on `83dd909` and 1,200 on each of the other two commits, half of them with shortages.

**Rotated vectors.** The load's shards are too small for a basis. So `tideline bench --shape embedding` loaded 240,000 vectors into one shard with three replicas, each of which fitted one,
and searched it through 6 kills, 14 pauses and 3 empty disks, those during the loading included. All 422 answers that it checked were right. But 1.3% of the searches were
late or refused, over the benchmark's 1%, with pauses of up to 2 s.

**Would it have noticed?** We broke four new rules, one at a time, and a run of 20 s on three nodes caught each: one member's refusal given to its whole group, a group's
outcomes in reverse order, a patch that doesn't look for its document, and facets that stop after their first page.

**Not tried:** full disks, flipped bits and drains on separate machines, the release build, API keys, and the benchmark's overloads beside the faults.

## After rolling upgrades and the new admission policy

This check was of the release build of `fbeee42`, by someone who had written none of it. Four clusters shared nine machines of three cores, with
the clients on two more. There were two rounds, each on new clusters and with four minutes of overlapping faults.

| cluster | seeds | writes | searches checked | searches `overloaded` |
|---|---|---|---|---|
| 9 nodes with the small thresholds | 92011, 92021 | 4,674; 5,652 | 10,019; 9,842 | 2,885; 3,288 |
| 36 nodes, which use relays | 92012, 92022 | 8,740; 8,707 | 10,309; 13,713 | 5,189; 384 |
| 9 nodes, upgraded from the program of `8dcfddd` | 92013, 92023 | 7,942; 8,192 | 13,319; 11,982 | 59; 2,032 |

In the third, one node went back to the old program for a while. A fourth replica was refused by name 187 times during the upgrades, and was never
granted before the last node's turn. Every shard then had four within 22 s, while the faults went on.

The fourth cluster had five nodes, API keys, HTTPS and a memory limit of 192 MiB, and was upgraded too. `tideline chaos` has no keys, so a
script recorded its 40,977 requests, and a second pass judged them. That pass caught all seven lies that we planted in an earlier record.

| faults that struck, in all clusters | 695 |
|---|---|
| kills (of the leader); SIGTERMs | 267 (62); 68 |
| pauses of a node (of the leader); of a machine | 194 (67); 2 |
| old disks, empty disks, flipped bits | 43, 25, 29. Another 29 were skipped, mostly since an earlier one's node was not ready yet |
| power loss of one machine, of all nine | 7, 5 |
| partitions (one-way); spells of a bad network, of a slow disk | 12 (4); 2, 2 |
| disks filled to the last byte; clock jumps | 29; 10 |

[The list of promises](checks-of-the-promises.md#the-last-check-from-outside) has the counts for each promise. **None of the five was broken,**
nor any promise about keys, holds or upgrades. No node ended by itself, and all were ready within 1.2 s of the start of each audit.

**The audit log lost lines that it should have kept.** Of 11,808 requests that were answered with 200, 263 had no line afterwards. 63 of those
came in the last second before a loss of power, which the guide allowed. The other 200 came just before their node's process ended, by SIGKILL or by
SIGTERM. The log is synced by a timer a second after a write, so those lines were never synced, and a loss of power up to 94 s later dropped them.
Of the 263, 85 were changes, such as revocations and holds. Runs without a loss of power, with the same kills and full disks, lost no such line.
A node now syncs the log when it stops and when it starts. What is left is a node that is killed and stays down until the power fails, and
[the guide](../docs/guides/access.md#the-audit-log) states that.

A second checker repeated the check after that fix, on seven machines, with the dev profile. Of 100 lines written just before SIGTERM, or before SIGKILL and a restart,
a later loss of power dropped none; without the fix it dropped all. In 150 s with 6 losses of power, 4 partitions, 3 pauses and 5 stops or kills, none of 8,917 answers
and 4,295 writes broke a promise. That run had no faults of disks or clocks, and no upgrade.

**An overload during faults.** The benchmark offered 5,000 searches a second for 15 s at a time, and 100 a second in between. Of the 5,000, the 36 nodes
served 210 to 374 a second, and in the second round the nine that were being upgraded served 267 to 1,267. Of the 100, 24 to 86 were served. All four
clusters shared the same 27 cores, so these are no measure of speed. All 913 sampled answers were right.

**The simulation** passed all 100,000 seeds from 5,000,000 on: 70,000 ordinary ones, 20,000 with shortages and 10,000 with added replicas. They had
2.0 million faults, 11.7 million writes and 13.5 million answered searches. On one machine, the release build of `eb5cdf7` had passed eight shorter
runs of the checker and three of the script for keys.

**Not tried on separate machines:** drains, added or replaced machines, a staged stale voter or lone replica, forged cutoffs, a forced recovery, imports
and the console. Requests came from many users, but nothing judged their shares. Memory ran out only in the cluster with keys, and descriptors and maps never did.
No shard had more than about 75,000 documents.

## After backup requests

This check was of the release build of `3b5b829`, by someone who had written none of it. Four or five clusters at a time shared nine machines of four cores,
with the clients on two more. There were three rounds, each on new clusters, with 200, 200 and 170 s of overlapping faults.

| cluster | seeds | writes | searches checked | searches `overloaded` |
|---|---|---|---|---|
| 3 nodes, with the usual thresholds and then the small ones | 210100, 210200 | 6,277; 6,400 | 7,411; 8,219 | 641; 2,629 |
| 9 nodes: small, usual, small | 210101, 210201, 210300 | 5,935; 6,440; 4,794 | 9,255; 10,057; 7,388 | 1,810; 260; 2,075 |
| 36 nodes: usual, small, usual | 210102, 210202, 210301 | 7,404; 5,451; 6,460 | 11,054; 10,651; 9,773 | 1,060; 318; 805 |
| 9 nodes, upgraded from the program of `8dcfddd` | 210103 | 6,640 | 10,588 | 45 |
| 9 nodes, upgraded from that of `4c5b4c7`: small, usual | 210203, 210302 | 5,404; 6,193 | 9,361; 9,821 | 1,297; 209 |

Each round also had five nodes with API keys and HTTPS, which were upgraded in the first two. A script recorded their 74,003 requests, among them 814 purges of
live documents, and a second pass judged them. That pass caught all nine lies that we planted in an earlier record. In every upgrade, one node went back for a while.
During the one from `8dcfddd`, a fourth replica was refused by name 89 times and never granted early, and every shard had four 31 s after the last node's turn.

| faults that struck, in all clusters | 1,931 |
|---|---|
| kills (of the leader); SIGTERMs (likewise) | 735 (101); 147 (31) |
| pauses of a node (of the leader); of a machine | 665 (103); 3 |
| old disks (staged as a stale voter); empty disks (with no `marks`); flipped bits | 78 (4); 51 (28); 46. Another 51 were skipped, mostly since an earlier one's node was not ready yet |
| power loss of one machine, of all nine | 11, 6 |
| partitions (one-way); spells of a bad network, of a slow disk | 15 (5); 6, 2 |
| full disks; clock jumps; drains | 75; 19; 72 |

They overlapped with 143 rejoins of a shard that was moving, 153 leaders lost during a bulk load, 86 top-10,000 searches during a partition, 495 purges during a rerun
and 359 backups during a merge. The nodes relayed at least 86,000 calls.

**None of the five promises was broken,** nor any about keys, holds, purges or upgrades. [The list of promises](checks-of-the-promises.md#the-last-check-from-outside)
has the counts. No node ended by itself, and all were ready when each audit began, about 6 s after the last fault.

**Backup requests did race.** No metric counts them, so we added two lines of logging to a build and ran some of these clusters on one machine, for 40 s each. With the
small thresholds, nine nodes decided 18,892 races, and the backup won 39%. With the usual ones, 36 nodes decided 8,313, and it won 39% again. That takes a round of 20 nodes,
so the benchmark's collection had 144 shards. Three nodes sent none.

**The audit log.** Of 22,962 requests that were answered with 200, 212 had no line for their end.

- 101 came within 1.5 s of a loss of power, and 37 were the root key's on a full disk. [The guide](../docs/guides/access.md#the-audit-log) allows both.
- 73 were answered by the program of `8dcfddd` just before it was stopped or killed. That is the fault which the check before found. The programs that have the fix answered
  18,791 requests, and lost no line in that way.
- One write had only its line `begun`, because the disk was full by the time that it ended. The code means to answer such a change, since it can't be undone.
  The guide said that the request is refused, and now states the exception.

**Reading the changes found one fault,** which no promise covers: [a fixed pool of clients can starve its own overdue searches](slow-searches-set-the-limit.md#what-it-costs-and-what-is-left) in admission.

**An overload during faults.** Seven of the clusters also got the benchmark's load: 60 searches a second, then the same beside one user's flood, then 2,000 to 5,000 a second
for 8 s. Of those peaks, the 36 nodes served 104 to 743 a second and the smaller clusters 99 to 3,083. Of the 60, they served from 8 to all. The clusters shared their cores and
were never free of faults for long, so these are no measure of speed. All 7,070 sampled answers were right.

**On one machine,** the same build passed 15 runs of the checker with 3 to 34 nodes and 100 s each (seeds 230001 to 230005, 230008, 230009 and 230011 to 230018). They had 994 faults, 48,901 writes
and 75,468 answered searches. Seed 230007 stopped without a verdict through our own mistake: `--upgrade-from` was given `4c5b4c7`, which rightly grants the fourth replica that the tool expects to be refused.

**Not tried on separate machines:** added machines, a staged lone replica, forged cutoffs, a forced recovery, full memory, imports and the console. Nothing judged users' shares, or how long a merge
pauses. The largest collection had about 40,000 documents, so no scan with the usual thresholds was long enough to report its progress unasked.

## Does the checker catch a broken system?

Planted records show that it reads a lie. To see that the load and the faults also bring one out, we broke a copy of the program, one rule at a
time, and ran `tideline chaos run` on five nodes with the small thresholds for 30 s.

| broken | promise | it reported |
|---|---|---|
| The coordinator forges a cutoff of 0.9 for every search | 3 | nothing, rightly: all 786 answers were exact |
| The same, and the proof ignores floors | 1, 3 | 81 wrong and 449 short answers, among others |
| A read uses the node's own ledger | 2 | 91 stale reads |
| A commit needs one replica, not a majority | 2 | **nothing.** Of three more runs of 90 s, two failed, with a node that never became ready |
| A rejoining replica answers from what it has | 4 | 6 wrong and 5 short answers |
| A search that loses a shard serves the rest | 5 | 16 short answers and a wrong one, among others |

A commit on a minority does harm only if its one disk is lost before a peer has fetched the part. So chance often missed it, and every run
now ends by staging that: all replicas of a shard but one die, and 3 s later that one loses its disk. It comes last, so that each seed's other faults are as they were.
With the same break, all eight runs of 15 s on 4 to 9 nodes failed: five with lost writes after the stage, and three before it, on a node that never became ready.
Three nodes can't stage it, since the log stops too. A missing sync was not tried: only real power loss and the simulation could show it.

The checker had three blind spots, now closed: highlights, the receipts of answers that were not rerun, and a fetch that got 200
with no document in it. And no test asked `/readyz` for a refusal, though the faults and the runbook both take the next disk on its word.

## On one machine

`tideline chaos run`, 3, 5 or 7 nodes, small thresholds for even seeds; from 811 on, for most. The machine was very busy with other work.
About half of those last runs had a latency goal of 50 or 100 ms, to keep admission at work.

| commit | seeds | seconds each | faults | breaches |
|---|---|---|---|---|
| `d4388d5`, or just before | 1, 2 | 30 | 43 | 0 |
| | 3, 4, 6 to 9 | 90 | 281 | 5 cancelled searches answered |
| | 10 to 17 | 150 | 732 | 30 of the same |
| with the fix | 8, 9 | 90 | 95 | 0 |
| `dd89f18` | 10 to 15 | 100 | 352 | 0 |
| `cf1ca5c` | 16 | 150 | 72 | 0 |
| | 17 | 150 | 81 | 0 |
| | 18, 19, 21 to 23 | 100 | 245 | 0 |
| | 20 | 100 | | **a node was not ready after 120 s** |
| with the fix for that | 20, 22 | 100 | 95 | 0 |
| `c5d4c4f`, or just before; with purges and backups | 300 | 45 | 33 | 0 |
| | 301, 302, 304 | 100 | 146 | 0 |
| `8849137` | 305 | 60 | | 0 |
| `cc48b64`, with relays; 3 to 12 nodes | 402 to 406, 408, 410, 412 | 90 | 412 | 0 |
| `2069d5d`, with a line of logging | 414, 416, 418, 420 | 100 | 213 | 0 |
| `1e98894` | 422 to 424, 426 | 80 | 164 | 0 |
| `dfa8338`; 3 to 12 nodes | 811 to 816 | 120 | 446 | 0 |
| the same in network namespaces, with partitions and overloads | 821 to 823 | 180 | 374 | 0 |
| `d624f75`; 3 to 7 nodes | 911 to 915 | 120 | 384 | 0 |
| the same in network namespaces | 921 to 923 | 180 | 369 | 0 |

Seed 20 showed that the slow copies on the nine machines were not only slow. A copy that outlasts what the peers
keep for stragglers must be followed by another, and each came from the other peer, whose files all differ. So each
began from nothing, and under steady writes they grew longer, from 1 s to over 20 s. The runs before had all ended
with the load off, which hid it.

So a copy that is merely behind is now topped up from the same peer. Seed 20 passed once with that, but a seed doesn't
replay timing.

## A copy under writes that never stop

Staged on the paused clock: 350 KB to copy, while writes add some 20 KB a second.

| a peer sends, KB/s | topping up alone | and the queue is kept |
|---|---|---|
| 100 | ready after 2.6 s, 416 KB copied | 2.2 s, 350 KB |
| 30 | 23 s, 993 KB | 7.3 s, 350 KB |
| 20 | 42 s, 1,428 KB, **and then unready again** | 11 s, 350 KB |
| 10 | **not after 85 s** | 58 s, 765 KB |
| 5 | not after 85 s | not after 85 s |

In the last two rows a chunk takes about as long as its call may, which probably wastes much of it. With smaller chunks,
`a_replica_catches_up_while_the_writes_go_on` passes at 8 KB/s, and fails if the queue is not kept.

A report already says how much of the queue to keep, so the ledger's rules are unchanged: a node asks for more while a
peer has not reported since its start, or is alive and behind. Our first try asked only for a peer that seemed alive, and
let the replica serve at the goal that it had before the copy. It still copied twice. The queue is not kept without
bound, since a full one refuses writes, nor across a purge.

## Tests that their authors had changed

Read by someone who had changed none of them.

- **Since `8c3319c`** no fault test's limits, timing, load, seeds or assertions were loosened. One lost reach unasked:
  `98cec71` made reports rare, and the model needed a third shard, which `7ca3c41` added, to stream a cutoff.
- **`207a29e`** stopped requiring equal *bounds* from every instruction set, since AVX2 now codes queries otherwise. Each
  set's bounds are held against the exact scores instead, which is what an answer needs. **`e32f8b5`** made its test stricter.
- **`a_write_that_every_replica_has_lost_is_named`** puts back two disks of three. That is right, as a write needs only a
  majority, but it tried one pair and asked one replica. It now tries every pair and every single disk, and asks all.
- **The model's rule-removal tests** only have to find one counterexample, so narrowing them loosens nothing, as long as
  the same scenario holds with all rules. Each does.
- **The model's moves** were too narrow: no trim by a majority in a quiet move, and only a stayer's disk could fail. The
  ignored `wider_moves_are_safe` adds those, a crash or lost disk of the leaver or the newcomer, and late checkpoints.
  It passes, with 1.6 million states.
- **`former_voters_do_not_revive_their_old_group`** was made stricter by its author, but asked one node for one read. It
  now asks all three former voters to read and to commit, and looks for the collection by name.

### From `88d0225` to `1e98894`

Again read by someone who had changed none. No fault test's timing, load or seeds were changed to make it pass. Two had lost strictness,
and got it back.

- **The simulation had stopped searching directly.** The small thresholds make four nodes relay, so what clusters of 4 to 32 nodes
  really do was simulated only with three. Now half of its processes relay.
- **The width of the vector bounds** had to average under 3.0. That became 10 for every instruction set but portable code, though only
  AVX2's had widened (4.65, against 2.04). It is 5 for AVX2 and 3 for the rest now. No answer rests on this limit.
- **The engine's reports** are compared as scores, no longer as keys, since they no longer hold ids. Each score must still occur no more
  often than in the reference, and each hit's must be there. A repeat could now hide behind a tie that went unreported. Reports are
  only advice, and hits and floors are compared as before.
- **A shard's vectors** are compared through one exact dot product, no longer by component, as scans now read them only so. Fetched
  documents and the history are still compared whole.
- **Admission's two tests** went with the code that they tested. A model of a cluster covers the same cases. It doesn't run
  `Admission` itself, and asks for 90% served at twice the rate, where the old test asked for a cluster that was never idle.
- **The test of shared confirmations** has other times, as rounds now rest. It still shows that no read uses a round that began before it.
- **The voters' model** keeps all its old scopes and adds five. Former voters don't count towards its one old disk, which is stricter.
- **The flood of near duplicates** got other vectors just after, in `f4d4f6c`. It now also asserts that some were read before the end of
  the scan, which it only assumed before. That is stricter.
- **Seeds that once failed** are other runs now, since messages changed. Only the staged tests still guard those bugs.
- **The mutation tester** skips more mutants, each with a reason, and covers more files. Two of them shrink a bound's margin by less than
  it has to spare, so no test shows that those terms are needed.

### From `1e98894` to `d624f75`

Read by someone who had changed none, beginning with the last reader's own changes.

- **Half of the simulation's processes relay** (`cfd85c5`). No assertion changed, and each start draws anew. A seed now relays half as much, and
  covers what it didn't. Writes follow the same switch.
- **The bounds' width** (`2069d5d`) is stricter than the 10 that it replaced. For AVX2 alone it is looser than the first 3, on purpose.
- **The two tests of relays** (`9c9d426`) replaced nothing, and bite: one fails if a relay drops cancellations, the other if its word is ignored.
- **A sudden five times the rate** had lost its assertion in `74805ff`, because it failed. It is back unchanged, on the same model of a cluster,
  where the wait at the door counts towards being late. The other limits stand, and cover more cases.
- **The slow leader's test** was cut from 80 seeds to 8 (`3c08e2f`), which was looser. All 80 passed when we tried them, and they are back.
- **The replica that lacks a part** is now asked by a search that isn't hedged (`d3cca0c`). That is stricter: the first passed without the fix.
- **A crashed process sends nothing more** in the simulation (`d624f75`). That removes only what a real crash can't do, and no limit changed.
- The tests of the choice of replicas, of failover and of the log's store were added to or tightened.
- **The benchmark of 1,000 nodes** got a lighter load and a warm-up after two worse runs, so it was not as strict as before.
  The first load [is back, and passes](a-thousand-nodes.md).

### From `005fbfd` to `8a2ada2`

Read by someone who had changed none of them.

- **Three tests of admission were loosened** when it was replaced. The stall of 1.5 s is back at no refusals, and admission was mended to pass it. Slow searches
  are again tried with a slow network too. `the_highest_rate_with_its_bursts_is_admitted` has its old limit back, **still fails, and is ignored**. The guard beside it is not as strict.
- **The tests of a node's health** are weaker in one case. A node that keeps being late was left out even in an overload, and the new test has no overload, since
  no node rests in one now. Nothing replaces the tests that slow nodes don't excuse an unready one, or that a node which is seldom late keeps its work. The tests of whole nodes in an overload are unchanged.
- **A light search beside a heavy one** now takes a search of many terms as the heavy one, where it took a top-10,000. That case has no direct test any more.
  The slow filter's test went with its mechanism, and `a_costly_expression_takes_many_turns_and_can_be_cancelled_between_them` covers the new one.
- **Three of those cases have tests again,** and a second reading found each still weaker than the old one. A late node is left out in an overload, but it is tried again only as its lateness fades, not in a share
  of all searches. The test of an unready node supplies the verdicts of its checks. A short search beside a top-10,000 may now wait out a turn. A node that is seldom late still has no test.
- **The small page of the log** was raised from 1,600 to 2,400 bytes, so that the test of calls under steady commits passes. That is tuning a setting to a test, but the setting is new and the
  assertions are the old ones. At 1,600 every other test of the log's clusters passes, and this one counts 38 calls against its 30. A page still holds fewer commits than the feed keeps.
- **`purges_get_no_other_write_refused`** got the usual limit on lag after it failed with the small one, which is a refusal for another cause. It still fails if purges expire writes as they used to.
- **The rejoin on a short disk** starts from a copy of the disk. It also passes from the disk as a power loss leaves it, at the same capacity.
- **As strict, or stricter:** the damaged journal, whose zeros now go right up to the last frame; the sweep after a purge; the feed's unit tests; the version handshake; and the checker's rules for purges.
  The tests of pacing went with pacing, and the bound on stalled peers is unchanged.

**Deleting outdated files to make room** can't lose an acknowledged write under [the promised faults](../docs/reference/faults.md). It happens only to files that end before a write which a majority have in their
checkpoints, and only after a peer has listed its own. But the peer's files are not read first. If that majority then proves damaged or lost, the old part of the shard is no longer there to be salvaged by hand.

### From `8dcfddd` to `fbeee42`

Read by someone who had changed none of them. Most of the change is new names and comments. To see past those, we compared the numbers,
comparisons and assertions of every changed test file before and after, and read each file that had lost one. No fault test's limits,
timing, load or seeds were loosened.

- **The simulation judges readiness by each node's simulated clock** (`d8393ee`). The old test was wrong, because it read the real clock, by
  which a node that had long been cut off could pass for ready. The new one is stricter, and changes no limit or seed. We looked at the harness's other
  readings of a node, and found none that depends on the time.
- **The model of admission** has all eleven tests of `005fbfd`, with the same clusters, loads, seed and limits.
  `the_highest_rate_with_its_bursts_is_admitted` is no longer ignored, and its looser stand-in is gone.
- **The overloads of whole nodes** (`overload.rs`) and of the simulation (`load.rs`) only print their margins now. When the new admission policy
  failed one of the latter, the policy was mended (`7c8609b`) and the test was left alone.
- **The four cases that were weaker than at `005fbfd` are as strict again.** Each has its old steps and limits:

  | case | test |
  |---|---|
  | a late node | `a_node_that_keeps_being_late_is_left_out_of_most_searches_even_in_an_overload` |
  | an unready node | `slow_nodes_are_no_excuse_for_an_unready_one`, which now also says which node is left out |
  | a short search beside a top-10,000 one | `a_light_search_does_not_wait_for_a_heavy_one_to_end_its_turn` |
  | a node that is seldom late | `only_a_node_that_is_often_late_loses_work_at_any_rate_of_searches` |

- **A fifth case was weaker too,** which earlier readers had missed. At `005fbfd`, other searches avoided a node as soon as it was overdue in a
  round, without waiting for that round to end. The rule and its assertion had both gone, and `3c1b0c1` restores them.
- **`a_node_that_keeps_failing_after_its_checks_is_left_out_for_most_of_the_time`** keeps its limit. It now also reports the node's late answers, because a
  weight has replaced the growing pause between health checks.
- **The model of replication** asks for a majority of a shard's replicas, where it asked for two. That is the same for three replicas, and stricter for four.
  One thing is a little weaker. To show that a move can end, the model now looks for the newcomer among the replicas, and no longer checks that the
  old replica has left. No safety property rests on that, and `a_move_needs_both_majorities_and_ends_when_the_new_one_has_the_past` asserts it.
  The model has since been given that condition back.
- **As strict as before:** the test of going back to an older program, which still requires that the cluster's version has not risen, and the
  runbook's rolling restart, whose load moved to a shared helper with the same assertions.

### From `4c5b4c7` to `3b5b829`

Read by someone who had changed none of them. No fault test's limits, timing or seeds were loosened, and no assertion was removed.

- **The test of shared confirmations** expects other times, since rounds no longer rest. They are still exact, and still show that no read uses a round that began before it.
- **The tests of shared scans** now give a quarter of the searches to other users in every other run. Their assertions are the same, and the other runs have one user as before.
- **The test of who is ahead in admission** keeps its numbers by passing an allowance of 0, which the program uses only under a limit of 64. A new test covers the allowance.
- **The protocol's hostile runs and its model** keep their old cases, random draws and limits, and add cases with backup requests. The model races the replicas of only one shard.
- **The small thresholds now send backup requests,** so the simulation's seeds and the tests of whole nodes are other runs than before. None of their assertions changed.
- **Moved, and otherwise the same:** the simulation's ports and settings, and the checker's rule for a read's snapshot. The check for import cycles now exempts no crate.

### From `0d1e653` to release 0.7.0

Read by someone who had changed none of them.

- **The tests of memory limits count the program's own pages as 40 MiB.** That is what they were when the tests were written, and they had grown to between 50 and 55. So the tests allow that much more than just before, and
  as much as at 0.6.0. That release still fails the test of a move, with 144 and 149 MiB. In eleven runs each, the three cases that come nearest to their 128 MiB reached 114 to 116, 117 to 118, and 106 to 119.
- **The tests' HTTP client** lends each request a pool of its own. It repeats no request, and no test depended on its reading an answer late.
- **The harness of the log** now stands in for the launcher, and tells a node whether its marks are its own. A test of real processes covers the launcher's half.
- **Changed with the rule that they test:** foreign folders without a setup id must now wait, and the first page of `related` must now be answered. Its later pages are still refused.
- **Deleted:** a test of one split during `disclose`, whose twin now has two.
- **The simulation's old scenarios** keep their random draws.
