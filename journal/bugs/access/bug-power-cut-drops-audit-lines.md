# A power cut could drop the audit lines of answered reads

**How it showed.** The line of an answered request was not yet synced, as the test shows. No power cut was staged.

**Found by** a model that listed the known bugs from the documents.

**Cause.** Only a change's first line was synced before the request went on. The others were synced a second later.

**Fix.** Every answer waits for the sync of its line. Requests that wait together share one.

**Test.** `a_read_is_answered_only_once_its_line_is_synced`

**Cost.** On a node with an audit log, each request waits for up to two syncs of that disk, and a disk whose syncs hang stops the node's reads too. [A search is then refused](bug-audit-sync-overruns-a-deadline.md).
