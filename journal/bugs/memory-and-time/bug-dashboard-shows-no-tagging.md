# The dashboard showed no tagging

**Found by** a model that looked for other examples of faults that 0.9.0 had cured.

**Cause.** Its plots named routes one by one. Loads had been added when someone missed them, but not patches by filter, purges, batches, reports, reruns or searches of several collections.

**Fix.** The rates count them all.

**Test.** `test_the_dashboard_counts_every_kind_of_write_and_search`.
