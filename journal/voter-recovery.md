# Voter recovery

At every start a voter surveys the others, raises its term beyond any vote that it may have forgotten, and catches up
before it votes again. Raft assumes that disks never forget, and we had shown that a voter with an old disk can elect a
leader that lacks a committed write. The price is one election for each start of a voter, which delays reads by about 60
ms.

**Problem.** A voter may come back with an old or empty disk. Experiments before this design had
shown, with openraft 0.10.2, that such a voter elects a leader that lacks a committed write, and
that barring it from voting is not enough, since it still acknowledges a deposed leader. An old disk
can't tell that it is old, so whatever we do, we do at every start.

## Options

Only the third was built; the others were ruled out on paper.

- **A fresh Raft id at each start**, added as a learner and promoted. It needs a leader, so a power
  loss everywhere needs a second mechanism, and that one must be safe against old disks by itself.
- **Ask the leader for a linearizable position and catch up to it.** No election, but with five
  voters a forgotten vote still counts: C holds it in a higher term, the old leader confirms itself
  with two others and commits with my help, and then one more vote elects C.
- **Survey, reserve an era, fence, floor** ([the argument](../docs/explanation/safety/voters.md)). One mechanism
  with or without a leader, and stable ids. It costs an election for each voter's start.

That election is cheap if the recovering node asks the best log to campaign at once. Longest gap in
a non-voter's linearizable reads, in simulated time (1 ms each way, 30 seeds, with 3 voters and with
5): a voter's restart, median 58 ms, worst 84 ms; a silently lost leader, median 1.18 s, worst 1.28 s.

A survey changes nothing, so a node that can't hear a quorum deposes nobody. A stalled recovery is
done again only while no leader is heard of, at doubling intervals.

openraft has no call that raises a vote. We send it a vote request from a node that doesn't exist,
with an unbeatable log, marked as the current leader's transfer so that the lease doesn't refuse it.
The report is read from our own store afterwards, so if the trick ever stops working, recovery
stalls; it doesn't go wrong.

## What was wrong with the first design

- **It could never replace a dead voter of three.** The newcomer also recovers, and "3 of 3" includes
  the dead one. Found on paper. A voter that has recovered since it started is known not to be old,
  so the extra answer is now needed only if an unrecovered voter is among those counted.
- **A cluster can't grow from one voter.** That voter's old disk would be its own quorum. We refuse.
- **Former voters could fork the log.** They never catch up, so "one forgetful disk at a time" says
  nothing of them. One replaced while dead, one replaced and wiped, and one current voter on an old
  disk were a quorum of the founding group. Found by rereading the argument. The first test of it
  passed, only because the wiped node still passed on news of the real leader; with 30 s between the
  partition and the restarts it served a stale ledger. The mark outside the data folder now names
  the last committed change of voters.
- **Replacing a voter never ended, and a learner could set a floor that nobody could reach.** See [bugs found](bugs-found.md).

We tried on paper to drop the reserve step, and could not. With three voters everyone answers, and
it does nothing. With five, the model finds the run: a fence reaches only one node, which campaigns
in the new era; a voter votes for it and forgets; its survey misses that node and picks the same era.

## The model

| scope | states |
|---|---|
| 3 voters, one old disk, 3 campaigns, answers one at a time | 72,721 |
| 3 voters, two old disks in turn and a restart between, 2 campaigns | 100,309 |
| 3 voters, all wiped, 2 campaigns | 13,044 |
| 5 voters, an old disk during another's recovery, 2 campaigns | 665,556 |

With five voters and rounds that reach any majority, the search had not ended after 40 s. That scope
now lets a round reach only four fixed nodes or the fifth, so it is a narrow one. Rules are taken
out by making the nodes around the production code lie, so that code has no switches. The model has
no late messages.

## Changes of voters, and the hole that they showed

The model later gained Raft's joint configurations. The first four scopes were counted before that.

| scope | states |
|---|---|
| One of 3 voters replaced, an old disk at any moment, any of the 4 nodes in 2 campaigns | 170,741 |
| The same, with the outgoing voter and one that stays in 3 campaigns | 1,032,717 |
| The same, 2 campaigns, and the newcomer is wiped instead | 253,569 |
| The outgoing voter is wiped, and then another's disk goes back, 2 campaigns | 215,586 |
| 3 voters grow to 5, an old disk, 2 campaigns | 459,278 |

To model the mark we had to say *when* it is written, and that was the bug. A task wrote it on hearing that a change was
committed: up to half a second later, or never if its disk failed. The model's run without a timely mark:

1. Nodes 1, 2 and 3 vote, and 4 replaces 2. Node 3 lags, and 1, 2 and 4 commit the change.
2. Node 2, which no longer votes, is wiped. Node 1 comes back on an old disk before it has written its mark.
3. The three founders are a recovery quorum, none knows of node 4, and they elect node 3.

Only one *voter* has forgotten anything, so this is within what we promise. The same steps on the real code
committed a second history. 300,000 simulated runs did not find it: they let only one disk at a time forget, a former
voter's included.

The mark can't name a change before it is committed: if that change were then lost, no log would ever reach the mark. But
a change is proposed only once the one before it is committed, and a replacement is two changes. So the store now marks
the earlier one before it saves the later. The price is that a voter whose marks can't be written stops during a change,
as if its data disk had failed.

Our first version of the model never ended: a former voter was let survey again and again, each time reserving a higher era.

## Following, and what it got wrong

Non-voters long-poll a parent in a tree of fan-out 16. With 1,000 idle logs in one simulated process,
the leader answered 8 calls a second and the busiest node 44. When 50 were killed, every node knew
within 3.7 s, and a node that we watched never saw a live one called silent. CPU was not measured.

At first a lost leader stopped a non-voter's reads for 2.8 s (median of 100 seeds), although the
election took 1.2 s: hearing no news, it gave up on its parent and tried the grandparent, which was
the dead leader. The leader is now the last resort, and a refused request names the latest leader.
