# A damaged voter asked for a migration

**How it showed.** Flipped bits hit both `identity` and the journal of a voter of 0.6.0. It was upgraded while it was recovering, and exited with "the folders are from before cluster version 4".
If the upgraded program met the damage itself, it refused its log instead.

**Found by** a model that tested the core, in one run of `test_an_upgrade_amid_faults_keeps_the_promises`.

**Cause.** A start keeps the entries before the damage. In a cluster that 0.6.0 has founded, the id comes only after the first election, so what was left looked like a log from before ids.

**Fix.** If the marks name the cluster, a nameless log that has been damaged and has not caught up since is set aside as `log/*.abandoned`. The node then rejoins as with an empty log.

**Test.** `test_a_voter_whose_log_is_cut_off_before_its_id_rejoins`.

**Cost.** None.
