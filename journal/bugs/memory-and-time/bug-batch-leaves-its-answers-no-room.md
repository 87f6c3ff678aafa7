# A lone batch overloaded its own idle node

**Found by** a model that tested the limits.

**How it showed.** On idle nodes of 256 MiB, 9 of 16 batches of 400 searches with `related` got `overloaded`.

**Cause.** A search that the others left no room began again, but an answer that they left no room ended the batch.

**Fix.** Both begin again, with fewer running.

**Test.** `a_batch_is_answered_although_its_searches_leave_no_room_for_an_answer`.

**Cost.** That search runs twice.
