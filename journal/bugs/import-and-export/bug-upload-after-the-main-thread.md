# An upload stopped when the main thread ended

**Found by** a model that tested the clients.

**How it showed.** An `upload` in a thread that nobody joined raised `RuntimeError` after its first batch.

**Cause.** Each batch ran in a `ThreadPoolExecutor`, which takes no work once the main thread has ended.

**Fix.** Each runs in a plain thread.

**Test.** `test_an_upload_in_a_thread_outlasts_the_main_thread`.
