# After a lost answer, `upload` erased a mark

**How it showed.** An iterator repeated an id, and a colleague marked or purged the document before the resend. The later record overwrote that.

**Found by** a model that tested the clients.

**Cause.** A resent load answered with the newest snapshot, which the client used as `if_unchanged_since`. With a model, the client also took the snapshot of a load that had carried a patch over.

**Fix.** A load that has written something answers with its write's number on every try. The client notes only the snapshots of its own upserts.

**Test.** `test_a_resent_load_gives_the_number_of_its_write`.
