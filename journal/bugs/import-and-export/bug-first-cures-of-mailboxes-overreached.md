# The first cures for changed and split mailboxes lost other mail

**How it showed.** A stale `Content-Length`, or a cut-off multipart whose boundary came again as `boundary = "B"`, swallowed later messages. Mail for a second matter, a message with another attachment, and another custodian's copy passed for already there. Purged mail came back if an older document had its number, or if it had once been split off from its message. New mail of a mailbox with numbered ids took 55 times as long. `Bob [bob@firm.com]` was no longer reduced.

**Found by** a model that tested those cures, before their release.

**Cause.** Each cure took a likeness for a proof.

**Fix.** A length counts only where the messages around have true ones, and a boundary is found in any spelling. A message that only resembles a document is a bad record, and so is one that matches by another name of its file, unless a custodian is set. So is a message with a piece that is or was a document. Numbers right after the last known one are tried even if they are taken, and a run of new mail gets only a few tries each.

**Test.** The later tests of `tests/test_import_changed_mailboxes.py`, `test_a_stale_length_swallows_no_message`, `test_a_message_that_was_cut_off_swallows_no_others` and `test_a_person_is_reduced_to_an_address_in_any_usual_form`.
