# B: A key with a filter or scopes adds removed mail again

**This is open.**

**How it shows.** Such a key adds purged mail again if it gives neither `--repeat` nor a custodian. It adds mail that was hidden from it and then deleted unless it gives `--repeat`,
or a custodian of whom some mail is found.

**Cause.** The node may not tell that key which hidden ids there have been, and a message's id confirms its bytes. So to the key this is the same as a first import.

**What was tried.** Refusing every import for a custodian [shut out first imports](bug-b-new-custodian-refused.md), and refusing after any purge would do so too. A refusal of the write by the node
would be a probe for hidden documents.

**Tests.** `test_a_key_with_a_filter_brings_back_no_purged_mail_that_it_gives_as_new` and the case `custodian` of
`test_a_key_with_a_filter_brings_back_no_mail_that_was_hidden_and_deleted` are expected to fail.
