# A leader that is late, and links that stay broken

A voter whose read is late asks the others to call the leader, and if a majority find it silent they elect another at
once. Every search reads the log, so a lost leader had stopped all answers for 1.3 s. The longest wait is now about 200
ms in simulation, and an idle cluster pays nothing for it.

**Problem.** Every search reads the log. With the leader killed at 70% load, answers stopped for 1.3 s and p99 was 1,726 ms,
where 760 was allowed. A leader that was only slow was never replaced at all.

## Options

- **Reads that need no leader**: ask a majority for the ends of their logs. Ruled out on paper. At 200 writes a second the
  leader nearly always dies with an entry in flight. If two of the four survivors hold it, the dead leader may or may not have
  acknowledged it, and only an election can settle that. If three hold it, someone has to apply it ahead of Raft. So it needs a
  fast election anyway, and adds a second rule to the promise that matters most.
- **Shorter timeouts.** Not built. They cost heartbeats when idle, must suit the slowest network, and miss a slow leader.
- **An election when a connection breaks.** It misses a pause and a partition.
- **A challenge** (kept). A voter whose read has waited 40 ms has the others call the leader. If a majority get no answer in
  100 ms, but answer each other in 50, the best log campaigns at once, as if the leader had handed over to it. That is an
  ordinary election, so [the argument](../docs/explanation/safety/voters.md) for reads is as it was. An idle cluster pays nothing, and a network
  that is slow everywhere keeps its leader.

The longest read on any healthy node, in simulated time (1 ms each way, 50 commits a second, 3 and 5 voters, 80 seeds):

| cut off, or 200 ms slow | before | after |
|---|---|---|
| the leader | 1.2 s if [lost](voter-recovery.md) | 154 to 216 ms |
| another voter | nothing, as no read went through it | 88 to 100 ms |

On 100 machines at 3,300 searches a second, with the leader killed or paused, p99 by the second stayed between 200 and 560 ms, as it did with no
fault. Twice the highest rate caused no challenge. The leader went from 2.2 cores and 60,000 segments a second to 1.6 and 31,000,
with the reads below but before word of commits was merged.

A leader that may only be busy is left alone for its first 2 s, so a second failure within them waits for Raft's timers.

**Two mistakes**, both shown by that test. One seed took 1,152 ms, we think because two polls named two heirs, and the loser's
vote deposed the winner. A voter that has just voted now objects, which ends the poll. And many took 240 ms: once deposed, the dead
leader was "another voter", and so the first to be read through.

## A sluggish leader

A leader with a quarter of a core answered each call within the challenge's 100 ms, and stayed. But a read is several of its answers in a row, behind
three batches, and took 90 to 260 ms in place of 30. A shorter limit would depose any busy leader. So while reads are late, each voter now times three calls to every other.
If the leader's median is over twice the slowest other's, plus 10 ms, it counts as not answering, and the challenge does the rest, majority included.

On nine real nodes a first version replaced it after 0.1 to 0.4 s, four times of four, and held no other election in 100 s. It summed four calls, and one stall of a healthy leader
came near to deposing it; hence the median. Leading may itself be what makes a node slow, so a successor is not timed for 15 s. It has not run on 400 machines, where that matters most.

## Fewer calls on the leader

Reads now go to the other voters, each of which batches those of its share of the nodes. The rest of the tree of followers is
not used: at four searches a second on a node, a parent of sixteen has nothing to batch, and would only add a way to stall. If a
way takes 80 ms the next is tried beside it. And openraft told each voter of each commit in a call of its own; that word now waits
up to 30 ms for the next entry to travel with.

Calls a second to and from the leader, counted on 400 logs with five voters in simulated time, with 200 writes a second:

| | before | after | mean ms for a read, before | after |
|---|---|---|---|---|
| no searches | 2,126 | 1,512 | 4.8 | 9.5 |
| 1,500 searches a second | 3,028 | 1,737 | 9.7 | 16.8 |

Searches now add a quarter of what they did, and each other voter has about 800 calls in place of 280. (These were taken
before a lone read was spared its pause, below.) A write's own first read stays: under search load it shares a round anyway.

The pauses that let reads share a round were fixed: 3 ms on a node and 8 ms at the leader. They are now half and twice of what the
last read took, up to the same limits, and none if that is under a millisecond.

With four nodes on a shared machine, 2,000 texts and 24 clients in closed loops, three runs each in turn: the median search took
14.6 to 14.8 ms before and 7.6 to 8.1 after (bb2e28c), and the rate went from about 1,530 a second to between 2,717 and 2,912. One client took 2.1
to 2.5 ms before and 2.2 to 3.0 after. On a very busy machine, though, it took 7 to 9 ms in place of 2 to 6, as it waited out the
leader's pause after its own read. So the leader now pauses only while reads overlap. That was measured only on the
quieter machine, where it changed nothing: 2.2 to 3.3 ms for one client, and 8.1 to 8.9 for 24. Both pauses have [since been removed](the-slowest-node.md).

## Links that stay broken

On 400 machines the founding once took 103 s, and one node of 1,000 never became ready. Both were on machines with links missing.
The simulation had always healed its network before it asked for progress. It now also has runs in which each node has one
link that never works. The old code failed 39 of 40 such runs, all at the founding. We found four causes. The machines are gone, so we can't say which they met.

- A node joins by a commit, and commits went only straight to the leader. They now go through other voters too.
- Founding needs every seed to hear every other, and so does a recovery among three. A survey now goes through the others.
- A voter that the leader could not reach never caught up. After three failures the leader tries through another voter.
- A node that could not reach its parent went back to it every 10 s, and at each change of leader, and from there through
  every other dead link. That outlasted the 3 s after which it counts as cut off. It now remembers who answered.
