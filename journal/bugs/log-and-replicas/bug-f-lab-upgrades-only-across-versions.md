# F: The lab could not upgrade from 0.3.0 or 0.4.0

**How it showed.** `chaos run --upgrade-from` failed at its second step if the old program already supported the newest cluster version. So upgrades from those releases were not checked amid faults.

**Cause.** It demanded a version below the newest while the programs were mixed, but such a cluster takes the newest at its founding.

**Fix.** It asks the old program which version it supports, before any node is upgraded, and demands that the cluster stays at or below that. For `bcd56c1` that is 3, as before.
The rollback, the final version, the fourth replica and the check of the record are the same for every old program.

**Test.** `test_the_lab_upgrades_from_a_program_of_the_same_cluster_version`.

**Cost.** That test adds a short fault run to CI.
