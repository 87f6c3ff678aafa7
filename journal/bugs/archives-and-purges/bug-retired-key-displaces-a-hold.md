# A retired key displaced a legal hold

**How it showed.** A thief with a disk from before a rotation put a record of another collection of the same name into the regular archive. `promote --all` succeeded, and the matter was later restored without the hold that only that archive had had.

**Found by** a model that tested the operator's tools.

**Cause.** [A cure for rebuilt sites](bug-rebuilt-site-refuses-a-lost-sites-holds.md) let an inherited key sign a collection's first record, even one that its own cluster had retired. The log keeps one entry for each name, so that replaced the true one.

**Fix.** That cure is undone, so followers and promotions check the signer of every such record.

**Still open.** A whole restore has always taken such a record from any key that it or its seal names. A namesake then displaces the true entry, and a record with a late snapshot keeps the true one out. A refusal to replace an entry was considered and not built: it does nothing against a forgery that comes first. To refuse every such record would stop honest restores after a lost site. The cure is to keep entries by name and creation, and to let a key that is not in use add holds without dating them. That changes the log's state, which was too much just before a release.
A follower also took [an ending by a retired key](bug-retired-key-ends-a-follower.md) beside a genuine seal.

**Test.** `test_a_promotion_refuses_the_holds_of_a_retired_key`, and for what is open `test_a_whole_restore_loses_no_hold_to_a_retired_key`.

**Cost.** A rebuilt site needs `--signer` again.
