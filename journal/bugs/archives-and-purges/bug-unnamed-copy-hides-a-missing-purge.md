# A drop passed although an archive lacked a purge from before the upgrade

**How it showed.** 0.9.0 had backed a matter up, purged from it and closed it into another archive. After the upgrade and a backup into each, the regular one first, the drop passed and a restore served the text.

**Found by** a model that tested the operator's tools.

**Cause.** The log took the first archive that it heard of for the one with the last seal, and so credited it with that seal's purges, although the command had reported fewer.

**Fix.** That archive gets the lower of the two.

**Test.** `test_a_drop_waits_for_a_regular_archive_that_lacks_a_purge_of_0_9`.

**Cost.** None.
