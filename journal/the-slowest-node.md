# Waiting for the slowest node

A keyword search on 400 nodes spent nearly all its time waiting: for the log, and twice for the slowest of 134 nodes. We removed the pauses
between reads of the log, and a short round now asks second replicas for the shards of its last twentieth of nodes. Thread priorities and
direct links did not help, and we did not drop the round of statistics, since that would change the proof.

## The problem

In [the first large run](the-large-run.md#the-first-run) the median keyword search took 116 ms, and the target was 60. It waited 23 ms for its snapshot, and
42 ms in each of two rounds, while the node that answered last worked for 1 ms.

We logged the time of every attempt in a sample of the statistics rounds, on 18 virtual machines like those of that run. Each had 4 cores and two
nodes with 150,000 documents in a shard, and the cluster took 1,500 searches a second.

| | a tenth within | median | nine in ten | 99 in 100 | 199 in 200 |
|---|---|---|---|---|---|
| one attempt, ms | 1.3 | 4.6 | 12.2 | 23.5 | 27.6 |

A round of 134 attempts typically ends at the last column. **So the usual hop is quick, and the tail is the problem.** It was not one bad machine: each machine's median was
between 2.9 and 4.1 ms. By the kernel's own counters, a machine's four async threads ran for 0.7 s of every second, and waited for a core for 1.0 to 1.3 s, although a third
of the cores' time was idle.

## What we tried on 18 machines

A throwaway build could change its settings while it ran, and a script changed the threads' priorities and cores. Each variant had 5 s under one steady load, twice, in turn. Figures are the mean ms of keyword
searches. A round there asks only 12 nodes. No answers were checked in these trials.

| | snapshot | the two rounds | |
|---|---|---|---|
| as it was | 18, 13 | 28, 28 | |
| no reports of progress | 23, 18 | 28, 29 | 5 to 10% less CPU on async threads, and a tenth fewer packets |
| scan threads at nice 10 | 23, 17 | 29, 28 | |
| scan threads with a slice of 20 ms, so that others preempt them | 25, 15 | 26, 28 | |
| that, and async threads with a slice of 0.1 ms | 20, 17 | 32, 25 | |
| scan threads in the idle class | 20, 14 | 30, 28 | p99 of all searches rose from 170 ms to 260 and 300 |
| frames go direct, without relays | 16, 22 | 20, 27 | 10% less CPU on async threads |
| no pauses between reads of the log, and up to four reads at once | 8.5, 8.5 | 28, 31 | voters use a third more CPU |

The second series had no reports and no pauses throughout. Its first half was disturbed by the hosts.

| | snapshot | the two rounds |
|---|---|---|
| one read at a time | 12, 8.9 | 26, 27 |
| up to four reads at once | 17, 9.1 | 29, 28 |
| that, and each node on two cores of its own | 22, 8.5 | 30, 24 |
| that, and scan threads on two cores, async threads on the other two | 16, 7.8 | 26, 24 |
| that, and each thread pinned to one core | 14, 7.1 | 24, 23 |
| that, and frames go direct | 10, 7.2 | 18, 15 |

- **The pauses went** (262156a). The leader had rested for up to 8 ms between its rounds of heartbeats, and a busy node for up to 3 ms between its reads. Several reads at once gained nothing more that we could see.
- **Short scans no longer report** (39d485e). A node that scans three shards for a keyword or one matter passed the threshold of 262,144 rows, so it sent reports, and got cutoffs after it had ended.
  That explains the 190 useless cutoffs for each search of the first run. A report now also needs 2 ms of work to be left.
- **Pinning threads** gained about a sixth, which is close to the noise. It would be wrong for a node that shares its machine, so we left it out.

## Backup requests and direct links, on 120 machines

Once all but a few nodes of a round have answered, a *backup request* asks the second replica of each open shard, and the round goes on waiting for both. Whichever attempt first sends data for a shard
becomes its only attempt, so [the proof](../docs/explanation/safety/searches.md#variations) did not change. The model check and the random searches now race replicas too.

This needed wide rounds, so we took 120 machines of one core, each with a shard of 50,000 documents, at 700 searches a second. They were half idle, and a round asked 40. Each variant had 5 s, three times, in turn.

| keyword searches | median, ms | nine in ten, ms | mean of the two rounds, ms | TCP segments a second and machine |
|---|---|---|---|---|
| no backups (six runs) | 40 to 42 | 56 to 72 | 32.5 to 36.5 | 8,500 |
| **backups for the last twentieth** | 40, 41, 43 | 53, 55, 56 | 30.6, 31.2, 31.6 | 8,700 |
| for the last tenth | 43, 40, 40 | 57, 53, 53 | 34.0, 31.7, 31.7 | 9,200 |
| for the last fifth | 44, 43, 49 | 57, 62, 72 | 34.1, 35.7, 37.8 | 10,100 |
| direct, no backups | 59, 46, 50 | 687, 69, 80 | 167, 38.4, 39.8 | 9,100 |

**The gain is small:** a tenth off the rounds and the slow searches, and nothing off the median. More backups made it worse, because their packets are the very thing that is slow.
We kept the twentieth, which costs 2% more packets. A round sends none if it asks fewer than 20 nodes, in an overload, if most of its time was work, or if it is an unfiltered vector scan.

**Direct links won on 36 nodes and lost on 120.** Their first run, in which 7,000 connections were opened, also refused 45 searches. So relays stay.

## On 400 nodes it did not show

In [the second large run](the-large-run.md#the-second-run) the median keyword search took 135 ms, which is worse than the 116 that we began with. That run had other machines on busier hosts, and no run of the old program beside it.
So the only fair comparisons are the smaller ones above, and backup requests should be switched off and on in the next large run.

## Wrong guesses

- We expected priorities to cure it, since a frame seemed to wait behind a sweep. With sweeps in the idle class the async threads waited a third less for their cores, but the rounds were no shorter.
- From the table of attempts we estimated that backups would take a third off a round. That treated attempts as independent and free. They share a coordinator, its relays and its tunnel.

## What would come nearer the target

One round in place of two. Each shard would score with its own statistics, and return them with its best hits' term counts and lengths. The coordinator would sum the statistics, score those hits exactly, and
widen each floor by a bound on how far a score can move. If the proof then failed, today's second round would follow. By the figures of the large runs that saves 40 to 50 ms, which on those machines would still not be enough by itself.
It puts a new argument about rounding inside the proof, and needs a new cluster version. We judged that too much to risk for a search whose limit is a second.
