# Purged mail returned once it was flagged

**How it showed.** The flags of an `.emlx` file, or behind an escaped envelope, changed a message's stem.

**Found by** a model that tested the clients.

**Cause.** The stem leaves bookkeeping out only where the headers come first.

**Fix.** The stem stays, since stored ids depend on it. The Message-ID shows the copy, and beside a purge that left none, every new message of such a form is doubted.

**Test.** `test_no_form_of_purged_mail_returns`, `test_mail_that_the_last_release_purged_stays_out_during_an_upgrade_and_after_it`.

**Cost.** Such a message is a bad record after its flags have changed.
