# A scope without its hash chains was not mended while it was written to

**Found by** the model that built the mending.

**How it showed.** Its receipts could not be disclosed until the writes paused for as long as its replay takes. That follows an upgrade from 0.8.0, and a promotion in the middle of a backup.

**Cause.** The log refused chains that lacked a write.

**Fix.** The log keeps the last 65,536 links that such scopes have missed, and adds those to the replayed chains.

**Tests.** `a_scope_is_mended_while_writes_to_it_never_pause`, on the log's rules alone.

**Cost.** Up to 4 MB for such a collection, until it is mended. A scope still waits if more links than that come during its replay.
