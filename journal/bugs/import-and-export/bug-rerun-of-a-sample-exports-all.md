# The rerun of a sample exported the whole population

**How it showed.** The receipts of a sample of 25 gave an export of all 100 documents.

**Found by** a model that tested the clients.

**Cause.** To the node a sample is only an order. Its size is in no receipt, so the console took the count.

**Fix.** The sample of a rerun is the hits of those receipts in the file that follow on from the first. The page says how many that is.

**Test.** `test_the_rerun_of_a_sample_exports_what_its_receipts_cover`.

**Cost.** The receipt of a first page exports that page alone.
