# B2: two custodians' copies became one document

**How it showed.** Importing `lay/Inbox` and then `skilling/Inbox` gave one document, without the first one's tags.

**Cause.** An id covers only the last part of the path that was given, and every import was an upsert.

**Fix.** Ids stay as they were, so that older imports are not doubled. Before anything is written, mail is refused if
two inputs share an id, or if the collection has one and neither `--repeat` nor `--set custodian=` says that it is the
same copy. Mail that the collection has is never written again. If the stored document lacks words that are read now, it
is named as a bad record. Rewriting it with its tags carried over was rejected, because a tag given between the read and
the write would be lost. Python's `upload` makes no ids, so it doesn't have the fault.

**Second reading.** A repeat brought back deleted and purged mail. It now asks the preview of a purge which ids had a
document, and sets those aside unless `--bring-back` is given. A key that may not ask is refused if it gives `--repeat` or
the collection has had a purge. With `--set custodian=` alone it is let through until it meets mail that is there, or it could
add no second custodian. Also,
an attachment that an older version had numbered otherwise was doubled, and a resume forgot the mail that had been set aside.

That rule also refused a write key its resume of new mail, in a collection that had ever had a purge. Such a resume is now as new as its
first run (`test_a_key_that_only_writes_can_resume_new_mail_after_a_purge`).

**Test.** The tests of mail in `tests/test_import_keeps_tags.py` and `tests/test_import_again.py`.

**Cost.** Mail that goes into a collection that has mail needs a lookup for each message, and is read twice unless it is
declared a repeat, which instead leaves a preview of a purge in the audit log for each batch. An older document can't be repaired in place.
