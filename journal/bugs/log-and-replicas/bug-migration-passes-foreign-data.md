# The migration let foreign data pass, which the node then replaced

**How it showed.** A node that the log had left behind passed with its own marks and any data that contradicted nothing. At its start it replaced that data, which might have been another cluster's last copy.

**Found by** a model that read the journal.

**Cause.** The signing key in the marks stood in for a fact in favour of the data, although it says nothing about that folder.

**Fix.** The exception is deleted, so the migration names the node and changes nothing. Quarantining the data was the other choice, but an honest node would then have kept documents that were purged while it was away.

**Test.** `data_that_nothing_ties_to_the_log_is_refused_although_the_marks_are_the_nodes_own`.

**Cost.** The operator must move the `data` of such a node away even if it is its own. The node then copies from its peers.
