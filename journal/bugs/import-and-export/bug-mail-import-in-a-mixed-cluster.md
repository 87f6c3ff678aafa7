# An import of mail failed half way through an upgrade

**How it showed.** It ended at an older node with "unknown field", although it knew an upgraded one.

**Found by** a model that tested the log and the upgrade.

**Cause.** The client took that refusal for final.

**Fix.** It turns to another node, as for an unknown route.

**Test.** `test_mail_that_the_last_release_purged_stays_out_during_an_upgrade_and_after_it`.
