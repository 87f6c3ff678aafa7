# A first closing after an upgrade could not be repeated

**How it showed.** A command that failed or was killed early left its new folder empty, and each repeat took that for a missing mount.

**Found by** a model that checked a record of clients' requests.

**Cause.** Only the process that had made the folder knew so.

**Fix.** The highest new folder gets a mark, an empty folder, until the archive has its root.

**Test.** `test_a_first_closing_after_an_upgrade_can_be_repeated`.

**Cost.** None.
