# B: A deleted mailbox came back if its custodian had been corrected

It was found in the fix of [a deleted mailbox that has changed](bug-b-deleted-mailbox-has-changed.md).

**How it showed.** A mailbox was one document. A patch changed its `custodian`, and it was deleted. Once the file had changed, the same command as before added all its messages.

**Cause.** The node compared the values of `--set` only with the document as it was in the end.

**Fix.** It also compares them with the document as it was written, if the key could see it both then and in the end.

**Test.** `test_a_deleted_mailbox_stays_out_although_its_custodian_was_corrected`.

**Cost.** The filter runs twice over the deleted versions. A replica of 0.4.0 answers as before until it is upgraded.
