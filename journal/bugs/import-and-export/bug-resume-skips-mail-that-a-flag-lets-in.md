# A resumed import skipped the mail that a flag had let in

**How it showed.** After Ctrl-C, the run with `--new-mail` resumed behind the rejected messages, emptied the rejects and exited with 0.

**Found by** a model that tested the clients.

**Cause.** The saved offset passed records that the first reading had set aside.

**Fix.** It stays before the first of them, whatever flag or key the next run has.

**Test.** `test_a_resumed_import_judges_the_mail_again_that_it_had_set_aside`.

**Cost.** Such a run sends more records again.
