# One write that marked a message and took it away freed its family

**How it showed.** An overlay set `matter=quarantine` and `privileged=true`, or a marked slip sheet had no family. The attachment was exported.

**Found by** a model that tested [the one judge](../../one-judge.md).

**Cause.** An ended version was judged without its successor's marks.

**Fix.** The marks of the write that takes a document out of a family count for that family. If a key may not see the new version, the move counts whether or not it has marked anything, since an objection would otherwise tell of the mark.

**Test.** `test_a_write_that_marks_a_message_and_takes_it_away_keeps_its_family_back` in `tests/test_exports_after_changes.py`.

**Cost.** No more is read. A key with scopes needs `--released` for the rest of a family of which one member has left its scopes, and learns that this was no deletion.
