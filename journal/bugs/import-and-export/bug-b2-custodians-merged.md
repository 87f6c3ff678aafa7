# B2: two custodians' copies became one document

**How it showed.** Importing `lay/Inbox` and then `skilling/Inbox` gave one document, without the first one's tags.

**Cause.** An id covers only the last part of the path that was given, and every import was an upsert.

**Fix.** Ids stay as they were, so that older imports are not doubled. Before anything is written, mail is refused if
two inputs share an id, or if the collection has one and neither `--repeat` nor `--set custodian=` says that it is the
same copy. Mail that the collection has is never written again. If the stored document lacks words that are read now, it
is named as a bad record. Rewriting it with its tags carried over was rejected, because a tag given between the read and
the write would be lost. Python's `upload` makes no ids, so it doesn't have the fault.

**Test.** `test_a_second_custodians_copy_is_not_taken_for_the_first` and the other tests of mail in `tests/test_import_keeps_tags.py`.

**Cost.** Mail that goes into a collection that has mail needs a lookup for each message, and is read twice unless it is
declared a repeat. An older document can't be repaired in place.
