# Late answers in a slight overload

Shedding now begins, and lasts, once 1.5% of the recent answers were late. In the model that about halves the late answers at 1.1 times the highest rate. **The target of 1% is still missed,** and each late answer that is spared costs several refusals.

## The problem

At 1.1 times their highest rate, 33 machines answered 3.0 and 4.6% late in two runs. The records showed three things.

1. **It swung.** Shedding began in a burst, ended two seconds later, and began too late in the next burst. Once it had stayed on, 0.1% were late.
2. **The rule that should have held it on saw nothing.** It asked for 6%, and left out the answers that ended while shedding. Those were most of the late ones.
3. **A third of the late answers were second tries.** By their times, a coordinator had given them up after a second, and another had then answered them.

## What changed

All answers count now. One that was late although it hardly waited for room counts four times as much as an overdue one, since a single burst at the highest rate can leave many overdue.
While that rule holds, the limit has the lower target of shedding. It ends early if no answer comes for two goals. On a full cluster, a search that is refused after the goal gets no second coordinator.

## What we tried

These are the model's four clusters with half of the searches cheap, and 4 to 8 seeds. The figures are percentages: the range of the clusters' means, and the worst run.

| | coordinators | late at 1.1 times | refused there | what else |
|---|---|---|---|---|
| Before | 1 | 2.1 to 3.3; 5.1 | 0 to 6.2 | |
| | 12 | 2.1 to 4.0; 4.5 | 0 to 3.2 | |
| **Now** | 1 | 1.2 to 1.9; 2.1 | 1.8 to 8.7 | At least 98% of the rate is served. None is refused at the highest rate. |
| | 12 | 1.7 to 2.5; 3.1 | 0.4 to 5.0 | |
| One threshold of 1.5% for all late answers, and a target of 0.6 | 1 and 6 | 0.6 to 1.5; 1.6 | 2.2 to 11.1 | Up to 6.6% were refused at the highest rate. |
| A target that falls while over 0.4% are late | 1 and 6 | 0.8 to 1.6; 2.0 | 3.3 to 10.7 | |
| That, from 1.2% on, and a bound on the overdue searches | 1 and 6 | 0.5 to 1.0; 1.2 | 4.8 to 9.6 | It passes the expected failure, and fails four other tests. One refused 4.5% at the highest rate. |
| The same from 1.4% on, with a looser bound | 1 and 6 | 0.7 to 1.3; 1.9 | 4.4 to 8.8 | It fails three tests. |

The highest rate is the one at which 1% are late, and nothing may be refused there. So a rule has to tell 1% from 2% within one burst, and a coordinator of twelve has seen a dozen late answers by then.
The losers were switches in one build, and are in no commit.

## On 33 machines

One run of 30 s had 1.2% late, where it had been 4.6%. It refused 11.5%, and served 96% of the highest rate. Of its 1,273 late answers 1,248 came in the first five seconds, and afterwards 0.03% were late.
The highest rate was 3,180 a second. Earlier runs without these rules had found 3,070 and 3,270, the second before a split.

## What it costs

**Small writes fared worse in that run.** One user sent all 3,000, and 222 had no answer in 10 s, where 39 had none before. They waited for turns on the nodes with shards. We think that this user wants more than an equal share
among hundreds, and that the swings used to empty those queues now and then. That was not traced.

In the model, late and refused searches together rose by 0.5 to 3.5% of all with one coordinator.
After an overload, a load of nine tenths of the highest rate has up to 2.2% refused in the next 30 s, where it had 1.2%. At seven tenths it is 0.02%.

## A slowed coordinator

On those 33 machines, at 70% of the highest rate, a coordinator and the leader were each killed, paused and slowed. Each fault cost 0 to 3 of 43,000 searches, before any of this.
A simulation of 16 nodes, whose four coordinators used 63% of what they could take in, missed 3 to 7% beside a slowed one. Its clients asked every node, and the slowed one keeps its own clients' searches, which are 6% of all.
Two rules for the nodes that hand searches over changed nothing there: leaving a coordinator that misses a probe even in an overload, and racing a second one after 350 ms.
