# A client applied a write again, to a new collection of the same name

**How it showed.** A write's answer was lost, and its collection was dropped and made again. The retry overwrote an acknowledged document there.

**Found by** a model that tested the core.

**Cause.** The node refused the retry as late, and the client sent it again with a newer position. The new collection didn't know its idempotency key.

**Fix.** Once a try may have taken effect, a write keeps its position, and a refusal as late ends it with an unknown outcome. A model that tested this found that a new client then couldn't fail over if the name had ever been dropped. So the refusal says for how long the node has known of the drop, and the client goes on if that is longer than since its try.

**Test.** `test_a_write_whose_answer_is_lost_is_not_applied_again_to_a_namesake` and `test_a_command_whose_answer_is_lost_is_not_applied_again_to_a_namesake`. `test_a_first_write_fails_over_although_its_name_was_once_dropped` has the other side.

**Cost.** A client that hadn't heard of a drop just before its try also gives up after a lost answer.

**A later find,** by a model that tested this fix. A node that has restarted since the try can't tell the drop's age, and any node knows it only to within 200 ms. So a new Python client's first write gave up needlessly. That client now gets a position with a `HEAD` request before it writes. The command line reads the collection first anyway. The test is `test_a_first_write_outlasts_a_lost_answer_although_its_name_was_just_dropped`. That doesn't help if a gateway drops the position's header, so `test_a_first_write_outlasts_a_restart_behind_a_gateway_that_drops_headers` is expected to fail.
