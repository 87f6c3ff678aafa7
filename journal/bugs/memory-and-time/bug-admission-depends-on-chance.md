# With about 100 coordinators, searches can be refused by chance

**How it showed.** In the admission model, six of the seeds 2 to 9 got 0.01 to 0.07% of searches refused at or below the highest rate, always with 100 coordinators.

**Found by.** A model that read the journal.

**Cause.** Each of those sees about ten searches a second, so the rate that it measures is noisy. When that sank to 6, the limit sank with it, and the queue behind the limit was taken for an overload.

**Fix.** While searches wait less than their target and nothing is shed, the limit allows for 0.6 standard deviations of the count. These are runs of the model's scenarios with the seeds 1 to 9:

| rule | runs with a needless refusal, of 1,152 | overloads with less served than the tests demand, of 1,584 |
|---|---|---|
| Before | 8 | 1 |
| The allowance at any wait | 0 | 10, seven of them with 400 coordinators |
| The allowance below the target | 0 | 1 |

Of 1,152 runs with the seeds 10 to 18, which had no part in the choice, one refused 8 searches. So chance is rarer, and no finite sample can rule it out.
An allowance in the judging of the queue instead left a sixth to a half of the needless refusals, and made more answers late.

**What was left.** Of 1,600 runs of 100 coordinators with the seeds 10 to 49, seven refused 5 to 20 of 25,000 or more searches. Four were at the highest rate itself, and three in the first four seconds of nine tenths of it.
In the five that we traced, a coordinator had counted a sixth to two fifths fewer searches than its true rate.

| further attempt | runs with a needless refusal | |
|---|---|---|
| An allowance of 0.9 deviations | 1 | The first test below fails by chance. |
| 1.2 deviations | 1 | |
| Twice the evidence before a queue is judged | 6 | |
| Four times | 3 | A mixed overload is served too little. |

None ends it, so none was kept. Coordinators would have to pool their counts, as [an earlier design](../../overload.md) did.

**Tests.** `no_coordinator_refuses_searches_by_chance_below_the_highest_rate`, and `a_hundred_coordinators_that_have_just_started_refuse_nothing_below_the_highest_rate`.

**Cost.** None in the model. No large cluster has run it.

**The rest of the fix.** Each remaining refusal came within four seconds of a load's start, from a coordinator that had counted 5 to 8 answers a second where 12 were due. Allowing for three or five more at all times, or for 1.5 standard deviations,
left two or three of 60 seeds, and failed the test of mixed loads. Now eight more are allowed for, but only in a load's first five goals, and only in judging whether a queue stands. None of 60 seeds has a refusal at nine tenths of the highest rate. The runs at that rate itself were not repeated.
An overload that begins on an idle cluster of hundreds of coordinators is shed a little later.
