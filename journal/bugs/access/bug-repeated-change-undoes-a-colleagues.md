# A repeated change could undo a colleague's

**How it showed.** After a lost answer, Python sent `revoke_grant`, `place_hold`, `split` and `cancel_split` again, and the command line the last two. That would revoke a grant that had been given in between, or cancel another split.

**Found by** a model that tested the clients.

**Cause.** They counted as safe to repeat, which they are only while nobody else acts.

**Fix.** They are not sent again once they may have arrived, and fail with `outcome_unknown`. Python's next call goes to another node. It used to stay with the silent one.

**Test.** `test_the_asynchronous_client_sends_no_change_again_behind_its_back`, `test_neither_a_split_nor_its_cancellation_is_sent_again` and `test_the_call_after_an_unknown_outcome_goes_to_another_node`.

**Cost.** After a lost answer the caller has to look, and decide.
