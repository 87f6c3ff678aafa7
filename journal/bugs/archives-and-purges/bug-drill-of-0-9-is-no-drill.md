# A drill under 0.9.0 was no drill after the upgrade

**How it showed.** `promote --all` succeeded and left the outdated copies. A backup wrote the drill's purge into the first site's archive.

**Found by** a model that tested the operator's tools.

**Cause.** The log records promotions only from version 8 on.

**Fix.** `promote --all` fails if nothing follows an archive and no promotion is recorded. The backup stays open: such a copy has the state of a restored collection, whose backups must go on.

**Test.** `test_a_drill_from_before_the_upgrade_is_still_a_drill`.

**Cost.** The repetition of a promotion that has left no collection fails too.
