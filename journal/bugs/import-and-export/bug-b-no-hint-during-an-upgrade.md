# B: An import of mail failed during an upgrade without saying why

It was found in the fix of [a deleted mailbox that has changed](bug-b-deleted-mailbox-has-changed.md).

**How it showed.** While a shard had no upgraded replica, an import that asked an upgraded node about deletions said only that "the search was cut off", although every node was up.

**Cause.** A node of 0.3.0 drops that task, and the coordinator can't tell that from a lost message.

**Fix.** The error says what was asked, and names both ways on: finish the upgrade, or give `--bring-back deleted`.

**Test.** `test_an_import_that_is_not_told_of_deletions_says_what_to_do`.

**Cost.** The error still comes only after the two minutes of retries.
