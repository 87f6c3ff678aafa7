# A marked message that was replaced or moved freed its attachments

**How it showed.** A slip sheet that was upserted over it freed them for every key. A move to another matter freed them for a key with scopes. An export of an old snapshot missed a mark on a relative that had first changed its family or scope. A waived mark of redaction let the text from before it go.

**Found by** a model that tested access, and a model that played a firm through a year. The slip sheet was a known issue.

**Cause.** Only deletes counted, and only if the key could see all later versions. Relatives were found by two searches, at the snapshot and now, and so by the family that they had at each.

**Fix.** Every version counts as it ended, unless the next has the same text, scope and family. A relative that the snapshot shows stays one. See [the one judge](../../one-judge.md).

**Test.** `tests/test_objections.py`, and `test_waiving_a_redaction_hands_over_no_text_from_before_it`.

**Cost.** The attachments of a message that was marked and then redacted need `--released`.
