# Just above the highest rate, searches are late instead of refused

**How it showed.** In the admission model, a tenth too much on one coordinator got no refusal, and 17% of the answers late. In 484 of 1,584 runs of overloads, over 5% are late.

**Found by.** A model that read the journal.

**Cause.** The load comes in bursts, and the queue drains between them. A coordinator learns whether a burst can be served in time only when it has ended, and it must refuse none at the highest rate.

**Attempts.** Each ran on 64 overloads, of which 15 had over 5% late before, and on loads that allow no refusal.

| rule | overloads with over 5% late | runs with needless refusals |
|---|---|---|
| A fifth of the tolerance for a standing queue | 9 | 23, where 6 had some before |
| A backlog counts as late from 0.7 goals | 11 | 19, likewise |
| No search may wait once 4% of the last ten seconds' were late | 13 | 2, where none had with [the allowance for chance](bug-admission-depends-on-chance.md) |
| The same at 6% | 15 | 0 |

The third passes the test below, but refuses hundreds of searches in `the_highest_rate_with_its_bursts_is_admitted`. The fourth leaves 6.7% late in it. None was kept.

**Fix.** The fourth rule, [held until the refusals cease](../../rota.md#what-changed-between-the-two-forms). The 64 overloads were not run again.

**Test.** `a_slight_overload_gets_refusals_and_not_late_answers`.

**Still open.** [A later rule](../../slight-overloads.md) leaves 1 to 3% late, and `under_one_search_in_a_hundred_is_late_in_a_slight_overload` is expected to fail.
