# A forked process hung on the lock of the position

**How it showed.** A child that was forked while another thread noted a position never got its answer.

**Found by** a model that tested the clients.

**Cause.** It inherited the lock as taken.

**Fix.** The child gets a new lock.

**Test.** `test_a_child_that_is_forked_while_a_position_is_noted_gets_its_answer`.

**Cost.** None.
