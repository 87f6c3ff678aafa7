# A moved or renumbered family forgot its purged message

**How it showed.** A message was purged, or deleted or left behind with a mark. Its attachment was moved to another matter, or an overlay gave it another `BegAttach`. An export and a package then had the attachment, with status 0. 0.9.0 had refused the export after a purge and a move.

**Found by** a model that tested the clients. The brute force had shared the mistake, and none of its histories moved the attachment.

**Cause.** Only a leaving document's present family was sought, and only in the export's scope. What is gone can't follow a move.

**Fix.** A document is tied to every family that it has had, in every scope. See [the one judge](../../one-judge.md#families-that-move).

**Test.** `tests/test_objections.py`, and `test_a_new_numbering_frees_no_family_and_ties_no_strangers`.

**Cost.** Every version of a leaving document is read, and the shards are asked once more for each earlier scope. A key that lacks such a scope needs `--ignore-hidden-relatives`.
