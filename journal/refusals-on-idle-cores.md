# Refusals on idle cores

Admission now takes a search's wait for turns on a node whose scheduler is idle as a part of the base wait, which no limit can shorten. Before, such a wait could make it refuse nearly everything.
A fixed wait in the network that only some searches have can still do that.

## The problem

[On 48 machines](pilots-on-48-machines.md#where-the-time-went) a build refused a quarter of its searches while two thirds of the cores idled. We suspected the wait for company in a rarer pass.

The limit is the rate of answers times a target for the wait. If the wait is over the target and doesn't fall with the limit, fewer searches end, which lowers the limit again. That goes on down to sixteen searches in the whole cluster.
The base wait was meant to prevent it, but it is the *least* wait, and keyword searches are never held. The gap between the two kinds also raises the estimate of the slow ones' wait, which lowers the target to 0.3 of the goal, or 0.23 once shedding has begun.

The model shows it. Half of its searches are held, at a tenth of the highest rate, and all could be in time:

| every search waits, s | half are also held for, s | served of those offered: one coordinator; six | with the fix |
|---|---|---|---|
| 0.04 | 0.5 | all | all |
| 0.3 | 0.5 | about a tenth; two fifths | all |
| 0.04 | 0.75 | about a tenth; two fifths | all |

Two waves of 250 ms on top of 200 ms for the network and the log are the second row. So the suspicion fits, but **it was not traced on those machines,** and the fix has not run with pilots. The size of the cluster doesn't matter.
Rarer passes stay off above 32 nodes, since the wait itself is still a cost there.

No simulation had shown it, because a simulated sweep takes no time by the timetable's clock, and so nothing is ever held.

## What we tried

| | result |
|---|---|
| Any wait counts as base wait while the cores idle, by the node's threads and `/proc/stat` | It cured the table, for waits in the network too. But cores also idle behind a full link. A model of that served 38 to 62% of its rate in time, in three of four clusters. |
| The same, and each late answer takes ten goals off the sum | The model served over 90% again. The narrow link with silent nodes served 694 in time, where 800 are asked for, and 1,015 are served without the rule. |
| The same with a lower cap, with failovers counted as late, or with no rise while shedding | 243 to 1,022 on the two narrow links, with no pattern |
| The mean wait when few searches run | It changed nothing, since a coordinator seldom gets quite that low. |
| **Only the wait for turns counts** (kept) | An idle scheduler has no queue, so that wait can only be a hold. Links and disks are judged as before. |

A node tells how idle its scheduler was with each attempt's times. The wait counts in full from half idle on, and not at all under a quarter. So a full node is judged as before.

## The cost

Each attempt takes the scheduler's lock once more, and its reply has one more number. Neither was timed.

## Tests

`a_wait_on_idle_cores_gets_no_search_refused` is the model, and `no_search_is_refused_for_a_wait_on_idle_cores` has real nodes, three and twelve.
`a_slow_network_gets_no_search_refused_if_some_have_more_rounds` is expected to fail.
