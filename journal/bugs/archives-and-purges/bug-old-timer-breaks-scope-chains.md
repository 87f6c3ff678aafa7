# The last release restored hash chains that it could not explain

**Found by** a model that read the cures a second time. The [cure for guesses](bug-trace-confirms-a-guess.md) had brought it.

**How it showed.** 0.9.0's timer backed up an upgraded cluster, and 0.9.0 restored that. `disclose` then failed for the scope, even after another upgrade.

**Cause.** 0.9.0 skips the field that says from which write on a document's own salt counts. It kept the chains, and derived other salts.

**Fix.** A seal for 0.9.0's command keeps the keys of such chains, and gives the chains up. Whichever release restores it mends them from the history: this one to the same values, and 0.9.0 by its own rule.
To refuse the command would have left a forgotten timer's collections without backups.

**Test.** `test_what_0_9_backs_up_after_the_upgrade_is_disclosed_after_a_restore`

**Cost.** Receipts have no scope's root until the mending, which a second site does only once it is promoted. A cluster that 0.9.0 has restored can't disclose a receipt that covers a write from after the upgrade, if it is from before that restore.
