# An upload wrote long after Ctrl-C

**How it showed.** Ctrl-C ended an upload during an outage, in a process that lived on. When the nodes came back, the abandoned batch was written.

**Found by** a model that tested the clients.

**Cause.** The batch that was being awaited had left the queue, so it was not cancelled. Nor could a cancellation stop a thread's retries.

**Fix.** It stays in the queue until it has ended. A cancelled thread begins no further request. After an ordinary failure, both clients wait for the batches on their way.

**Test.** `test_an_upload_sends_nothing_once_ctrl_c_has_ended_it`.
