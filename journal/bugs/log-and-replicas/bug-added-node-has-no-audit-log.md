# An added node had no audit log

**How it showed.** In a cluster without keys that had set `audit`, a purge through a node from `cluster add` was in no log.

**Found by** a model that tested the operator's tools.

**Cause.** The command left `audit` out of the settings that it copied.

**Fix.** It copies it. An absolute path becomes `audit` in the node's own folder if its machine has a node already.

**Test.** `an_added_node_has_an_audit_log_of_its_own_if_the_first_has_one`.

**Cost.** None.
