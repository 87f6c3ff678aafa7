# The release of a hold waited for archives that the backup hadn't named

**How it showed.** With a silent bucket among a closed matter's other archives, a backup into a folder took 120 s, and with a hung mount it never ended. After a rehearsal with an archive of its own, every release failed the backup, and `--take-over` helped only once.

**Found by** a model that tested the operator's tools.

**Cause.** [The look for a successor](bug-replaced-site-releases-a-hold-apart.md) had no deadline, and the operator's word against it was not recorded.

**Fix.** The look has 10 s, on a thread of its own, since a hung mount blocks even the comparison of two paths. If the operator overrides a successor, the record names this site as its owner. The first release after such a rehearsal still fails, since a real promotion leaves the same records.

**Test.** `test_a_release_is_recorded_beside_a_silent_bucket`, `test_a_release_is_recorded_beside_a_hung_mount`, which has a pipe stand in for the mount, and `test_a_rehearsal_with_an_archive_of_its_own_stops_no_release`.

**Cost.** Up to 10 s for each release and silent archive, and a thread that stays while a mount hangs. A slower archive counts as lost. A site that has become a record's owner no longer looks for successors to it.
