# A late copy of a load that had written nothing overwrote a later write

**How it showed.** A load with `replace` timed out on a paused node, and the next node answered `unchanged`. The document was then redacted. When the first node resumed, the old text was back.

**Found by** a model that tested the core.

**Cause.** Only a commit records an idempotency key, and a load without changes made none.

**Fix.** A load that may replace or bring back documents commits an empty write under its key. Other loads only insert ids that never had a document, so their copies can overwrite nothing. A load that is refused still leaves its key unused.

**Test.** `test_a_late_copy_of_a_load_that_wrote_nothing_overwrites_no_later_write`.

**Cost.** Each such load takes an entry in the log, and moves the collection's snapshot on.
