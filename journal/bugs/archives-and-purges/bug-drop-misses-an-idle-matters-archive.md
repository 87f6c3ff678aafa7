# A drop did not wait for the archive of an idle or closed matter

**How it showed.** After backups of all collections into two archives, a purge and a backup into one, the drop passed. The other archive kept the text.

**Found by** a model that tested the operator's tools.

**Cause.** Only a backup that copies told the log of its archive. An unchanged matter is only renewed, and a closed one gets only an ending. So the log never learnt of a copied archive, or of one from before an upgrade, a restore or a promotion.

**Fix.** A command learns with the archive's id which collections the log has there. Any other is backed up instead of renewed, or noted with its ending.

**Test.** The first three in `tests/test_archives_of_idle_matters.py`.

**Cost.** One backup without new runs, or one entry of the log, for each such collection. Each pass gets a list of names.
