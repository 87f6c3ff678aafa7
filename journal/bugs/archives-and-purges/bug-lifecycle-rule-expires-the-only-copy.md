# A lifecycle rule could expire a closed matter

**How it showed.** By reading: `close` deleted the replicas although the bucket had said when it would delete the files.

**Found by** a model that tested the archives against stores, network folders and disks.

**Cause.** The header `x-amz-expiration` was ignored.

**Fix.** `close` asks about the record and the smallest and the largest file, and refuses if one is going to expire. The matter stays open. A rule that is added later can't be seen then.

**Test.** `test_no_matter_is_closed_into_a_bucket_that_is_going_to_delete_it`.

**Cost.** Six requests for each closing.
