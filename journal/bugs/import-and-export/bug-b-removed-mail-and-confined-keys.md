# B: A key with a filter or scopes adds removed mail again

**How it showed.** Such a key added purged mail again if it gave neither `--repeat` nor a custodian. It added mail that was hidden from it and then deleted unless it gave `--repeat`,
or a custodian of whom some mail was found.

**Cause.** The node may not tell that key which hidden ids there have been, and a message's id confirms its bytes. So to the key this was the same as a first import.

**Fix.** The import is refused by two facts that depend on no id. One is whether the collection has had a purge, which any key could read already. The other is whether a deleted document
has been shown to this key and then hidden. Mail that the key can write was shown to it when it was first imported, so deletions of what it never saw, as in other matters, don't count.
What happened to an id before the key saw it [doesn't count](../access/bug-d-deletions-of-a-hidden-past.md), so it is no probe.

**Tests.** `test_a_key_with_a_filter_brings_back_no_purged_mail_that_it_gives_as_new`, `test_a_key_with_a_filter_brings_back_no_mail_that_was_hidden_and_deleted`,
`test_a_key_with_a_filter_brings_back_no_hidden_and_deleted_mail_that_it_gives_as_new` and `test_what_a_key_is_told_of_deletions_depends_on_nothing_that_is_hidden`.

**Cost.** After any purge or such a deletion, even that key's first imports of mail need `--bring-back`, or a key that sees everything. The key learns the second fact.
Each such import makes [the new request](bug-b-deleted-mailbox-has-changed.md), with its cost during an upgrade. A node of 0.3.0 can tell only of purges.
