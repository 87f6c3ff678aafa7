# A drill took the archive from the first site

**How it showed.** After `promote --without-archive`, the second site's backup erased what the drill had purged, and locked the first site out.

**Found by** a model that tested the operator's tools.

**Cause.** A promotion forgot how it had come about, so the collection looked like any restore.

**Fix.** The log records a drill. Such a collection succeeds only records that it has signed itself, and its drop says nothing of the archive's.

**Test.** `test_a_drill_changes_nothing_in_the_archive`.

**Cost.** A site that was promoted in earnest while its archive was out of reach needs `--take-over` once.
