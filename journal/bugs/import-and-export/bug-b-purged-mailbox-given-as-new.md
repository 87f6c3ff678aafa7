# B: A purged mailbox came back if it had changed and was given as new

It was found in the fix of [a mailbox that was purged as one document](bug-b-removed-mailbox-comes-back.md).

**How it showed.** The file changed after the purge. A key that sees everything added its messages with neither `--repeat` nor a custodian. With those it did too, if the first message was now a bad record.

**Cause.** Such an import was trusted to be new, and only a mailbox's first message raised the doubt.

**Fix.** A purge leaves only an id, which came from the old bytes, so this mailbox can't be told from a new one. But it can be set aside. Every import now does so if the collection has had a purge
and lacks the first message that is read.

**Test.** `test_a_mailbox_that_was_purged_as_one_document_stays_out_however_it_has_changed`.

**Cost.** After any purge, each new mailbox that older versions took for one message needs `--bring-back purged`, or a name that ends in `.mbox`. So may the rest of one whose import is resumed.
