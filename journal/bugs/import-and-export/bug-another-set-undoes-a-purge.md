# Another `--set` brought purged mail back

**How it showed.** A mailbox was imported with `--set batch=jan`, and later again with `batch=feb`. Its purged message was back, and its privileged one had an unmarked copy.

**Found by** a model that tested imports and productions.

**Cause.** Every value of `--set` is part of a message's id, so all messages looked new.

**Fix.** The earlier values can't be worked out from a document, so such mail is refused. `import/relabelled.rs` makes the messages of a mailbox bad records if none of them is known, while the collection has a copy of one from a file of that name, and of no other custodian, matter or scope. `--new-mail` overrules it.

**Test.** `test_the_same_mail_with_other_values_of_set_is_refused`.

**Cost.** One search for each 1,000 messages of a new mailbox. Mailboxes of one name that share a message, and that only an attribute such as `owner` tells apart, need `--new-mail` once. A mailbox that was [purged whole](bug-renamed-mailbox-brings-purged-mail-back.md) leaves no copy to find.

**Neighbours.** A second tester got past the check in three ways: a part of the mailbox had already come with the new values, the file was given by another folder, or the first import had set no custodian. A copy that lacks a value of this `--set` now counts beside known messages too, and under any folder of that custodian's file. After a purge, so does a copy without a custodian. See `test_purged_mail_stays_out_whatever_changes_beside_set`.

**Still open.** If a value is only left out, the copy's value looks like a reviewer's tag. Beside a known message it then can't be told from an earlier form of a message, such as a draft. `test_purged_mail_stays_out_if_a_value_is_left_out_and_a_part_came_first` is expected to fail.
