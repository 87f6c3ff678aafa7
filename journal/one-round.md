# A keyword search in one round

A keyword search no longer has a round of statistics: each node guesses them from its own shards, and the coordinator scores the hits
exactly and widens each floor by a proven bound. The scan also begins while the log is being read, unless that has lately been in vain, and commit
notes now bring replicas the log. On 64 nodes with slow links and 200 writes a second, the median fell from 144 ms to 61.

## The problem

In [the large run](the-large-run.md) a keyword search waited 23 ms for its snapshot, 53 for statistics and 50 for the scan, around 1 ms of work.
With 2 ms on each link and writes coming in, a fourth wait showed: 11 of a search's 70 ms went to replicas that pulled the log through their relays.

## Where the guess comes from

| option | verdict |
|---|---|
| A cache of terms' frequencies at the coordinator | Not built. Each of 400 coordinators sees few of the terms. It would also keep purged words, and its timing would tell one user what another has searched for. |
| The coordinator's own shards | Not built. It may have none, and would know nothing of a rare term just where another node holds it. |
| **Each node's own shares, scaled up** | It needs no state. The price is that nodes' scores can't be compared while they scan, so such a scan gets no cutoffs. |

Cutoffs seldom reached a keyword scan in time. A weighted sum is long and does profit by them, so it keeps its round of statistics.

## The bound

The obvious bound multiplies a floor by the largest ratio of a true weight to a guessed one, and by the error of the mean length. We
improved on it twice, by reasoning, and did not measure the plain one beside it.

- Hits near the top are nearly saturated, and so hardly depend on the mean length. Jensen's inequality captures that.
- A rare term has the worst guess, and would widen the floor most. But the coordinator can count that all its holders were sent, and then leaves it out.

With 2,000 documents in each of 64 shards and the default mix of k, poor guesses made 0.09 to 0.12 shards a search scan again. We had expected a
tenth to a third of the searches to need that. The scans' own CPU rose from 1.7 ms to 2.4 for a search, which includes looking up the counts and
[all other changes since](../CHANGELOG.md). All of a search's CPU fell, from 29 ms to 21 or 24 without writes, so the guess stays.

`prove` kept its six rules, since `rescored` turns a guessed result into an ordinary one. Only the rule about the snapshot became a range.
The model check plants eleven absences, and each gives a wrong answer. The floor's id was the hardest to show, after 170,000 states, and only with
the tightest possible bound: the margin for rounding hides it otherwise.

## Beside the log

The plan was to scan at the coordinator's own snapshot. But under writes a follower gets the log only with the leader's announcements, so that
is dozens of writes old. Instead each node scans the newest writes that it knows of.

**That failed at first too.** Replicas were just as far behind, and in a run that overloaded the machine 29 of 64 shards scanned again for each search. So a replica now says how far its log has got
when it stores a part, and the commit note brings it the rest (02706501). That takes no further call, and helps every kind of search.

These are single runs of 4 s on 8 cores of a busy AMD EPYC (Zen 5), without LTO and with no answers checked: 64 nodes, 2 ms on each link, 60 searches and 50 writes a second.

| | median, ms | of it, catching up | shards that scan again |
|---|---|---|---|
| c7f73982 | 69.5 | 10.9 | |
| with guesses, and the log in the notes | 43.7 | 1.5 | 0.13 |
| and beginning early | 39.4, 41.5 | 0.9, 1.2 | 2.5, 2.7 |

Without writes, at 150 searches a second and k = 10, the guess alone took the median from 60 ms to 37, and beginning early took it to 29.

**So beginning early gains little under a stream of writes.** Some shard is nearly always written during the read of the log, and asking it again takes the
same four hops as asking all. It saves only the wait for the slowest node. When the machine was overloaded and the read took 300 ms, 43 of 64 shards scanned
twice. A node therefore begins nothing early in an overload, or for 5 s after a search in which over a sixteenth of the shards scanned again. Those two numbers are reasoned, not tuned.

## The result

`benchmarks/fan_out.py` ran release builds of c7f73982 and c63cda00 in turn on a quiet AMD EPYC of 32 cores, with 2 ms on each link and 200 writes a second.
The new one has other work in it too. Each run checked 11 or 12 answers, and all were right.

| keyword searches | | median, ms | p99, ms | missed |
|---|---|---|---|---|
| 64 nodes, 400 a second | before | 183, 144, 136 | 470, 359, 344 | none |
| | after | **62, 61, 60** | 115, 109, 108 | none |
| 400 nodes, 60 a second | before | 1,613, 862, 625 | | 139, 121, 130 of 263 |
| | after | 728, 511, 285 | | 124, 77, 30 of 263 |

**The rows for 400 nodes are no measure of the target.** The writes, the proxies that delay the links, and the searches overloaded the machine, with either program.
Writes were slower there with the new one (medians of 336 to 1,107 ms, against 251 to 597), and quicker on 64 nodes (79 to 82, against 129 to 176). It has commit notes, which the
old one lacks, but we did not find out whether they are the cause.

## What failed, and what is left

- **Overlapping reads of the log,** up to four, gained nothing that we could see, [as once before](the-slowest-node.md): 25 ms against 27. They also made two fault tests fail, one
  because a late leader was challenged later. That was never committed.
- **The read of the log is now half of the wait.** It goes through a voter to the leader, and then to a majority. A node could ask the leader for its position and a majority for their
  terms at the same time, which is one round trip in place of three. That needs its own argument about voters that have lost their disks.
- `after` keeps its two rounds: a shard must know which documents are behind it, and can't bound its own guess's error.

## Keys with a filter

A key with scopes always took one round. One with a filter took two, since [its receipt](receipts-behind-a-filter.md) needs to know which terms it can see. Each shard's guess now says so (bd4f3b21).
Reading that off the hits would have needed no new field, but a rare word in a small matter would often have stayed undecided.

A hidden term must not widen a floor, or `rescans` would tell the key that it exists. So the bound leaves it out. That is sound only if every candidate passes the key's filter, so the request carries no second filter,
and names one conjunct of the query's own. A test on real nodes compares one round, two rounds and the reference. The model check has no filters, and the gain was not timed.

## Writes on 400 processes

We measured them again with release builds, at 50 writes and 20 searches a second and without slow links. Their medians were 16, 164 and 202 ms with `c7f73982`, and 58, 57 and 56 with `c42e3f13`. Their p99 was 321 to 543 ms, and is 606 to 802.
All nodes together use a sixth more CPU. On 64 processes the CPU was the same, with a third more context switches. That fits the commit notes' further round and sync, which an overloaded machine would make long, but we did not measure without them.
