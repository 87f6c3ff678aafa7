# The admission model's tests pass only with some seeds (open)

**How it showed.** Six of the seeds 2 to 9 get 0.01 to 0.07% of searches refused at or below the highest rate, always with 100 coordinators.
With seed 5, a tenth too much on one coordinator gets no refusal, and 91% of the highest rate served in time.

**Found by.** A model that read the journal.

**Cause.** Each of 100 coordinators sees about ten searches a second, so the rate that it measures is noisy. In the refusals that we traced, that rate had sunk to 6 a second and the limit with it, to about 5 searches.
The queue behind that limit was then taken for an overload. We didn't trace the late answers.

**Fix.** None yet. We tried adding one standard deviation to the rate by which a queue is judged. That cured seeds 4, 7 and 8, but not 3 and 5. It also delays shedding, which only a large cluster
could measure, so it was left out. The limit itself needs an allowance for chance.

**Test.** `no_coordinator_refuses_searches_by_chance_below_the_highest_rate` and `a_slight_overload_gets_refusals_and_not_late_answers`, both expected to fail.

**Cost.** None.
