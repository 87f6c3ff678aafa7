# A second site searched several matters at an older snapshot than each alone

**How it showed.** A filtered key got a final 403, and others saw marked documents as unmarked.

**Found by** a model that checked a record of clients' requests.

**Cause.** One backup sealed its collections at different positions, and the site took the lowest.

**Fix.** One backup seals them as of one cluster state. While the site has only a part of it, the search is refused as retryable. See [the decision](../../a-pattern-at-a-snapshot.md).

**Test.** `test_one_backup_gives_a_second_site_one_snapshot_of_busy_matters`.

**Cost.** A backup leaves out the writes that come while it runs, and a node keeps up to two old cluster states.
