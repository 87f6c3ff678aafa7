# A late load refilled a purged matter

**How it showed.** A batch of new ids was dated before the purge of their scope, and landed after it.

**Found by** a model that tested the clients, and by one that checked a record of clients' requests.

**Cause.** The purge of a scope was recorded only as purges of the ids that it had found.

**Fix.** The log records it before the listing. A dated upsert into the scope is refused, and a commit whose check came before the record is checked again.

**Test.** `test_a_change_that_comes_late_or_twice_undoes_no_other`, and `the_purge_of_a_scope_overtakes_a_guard_and_another_purge`. The recorded check called this refusal late without a cause. Its copy also accepts a later purge of the write's scope, or a later replacing load of one of its ids, even if that wrote nothing.

**Cost.** One entry of the log for each such purge, and the scope's name in the cluster state.
