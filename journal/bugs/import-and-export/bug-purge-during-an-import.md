# A running import undid a purge

**How it showed.** A later batch inserted a copy of a message that had been purged since the import began.

**Found by** a model that tested the clients.

**Cause.** The purges were listed once.

**Fix.** Each load asks, and its commit depends on the collection's last purge.

**Test.** `test_no_form_of_purged_mail_returns`, `test_a_purge_while_the_model_works_keeps_the_copy_out`.

**Cost.** Any purge makes the loads of mail that are under way plan again.
