# Records that shared a list all got its last values

**How it showed.** A generator filled one list of tags anew for each record. Every document of a batch got the last record's tags, and so did every patch.

**Found by** a model that tested the clients.

**Cause.** The Python client kept the caller's lists until it encoded the batch.

**Fix.** It copies them as it takes each record.

**Test.** `test_a_generator_may_use_one_list_for_all_its_records`.
