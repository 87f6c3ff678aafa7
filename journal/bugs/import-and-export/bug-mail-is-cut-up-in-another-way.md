# Another `--from-lines` brought purged words back

**How it showed.** A purged message came back as a part of another, or a part of it as a message of its own.

**Found by** a model that tested the clients.

**Cause.** The pieces have other stems and Message-IDs.

**Fix.** After a purge of mail in its scope, a message whose ends a flag has settled needs `--bring-back-untraceable`.

**Test.** `test_mail_that_is_cut_up_in_another_way_brings_no_purged_words_back`.
