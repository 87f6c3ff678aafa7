# `tideline purge` gave up while a backup held purges back

**How it showed.** After ten seconds for each URL, the command failed with "wait for a backup that they have kept overtaking".

**Found by** a model that tested the archives.

**Cause.** The command sends a purge to each node only once, since a second purge would erase newer versions too.

**Fix.** That refusal comes before the purge has any effect. So the command says that it waits, and sends it again for as long as it gets that refusal.
At first it took a failure to connect for one more such refusal, and so stayed with a node that had stopped. A model that tested the fix found that.

**Test.** `test_the_purge_command_waits_for_a_backup_that_holds_purges_back` and `test_a_purge_that_waits_for_a_backup_moves_on_when_its_node_stops`.
