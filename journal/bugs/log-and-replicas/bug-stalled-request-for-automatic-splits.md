# A slow request for automatic splits undid a later cancellation

**Found by** a model that recorded requests under faults.

**How it showed.** The collection split by itself again after its cancellation had been acknowledged.

**Cause.** The log refused the command as outdated, but the node planned it again without looking at the request's date.

**Fix.** Each plan checks the date against whatever came after the request's own commands.

**Test.** `a_stalled_request_for_automatic_splits_does_not_follow_a_cancellation`
