# A purge freed a thread that its mark had withheld

**How it showed.** With `--families thread`, a reply that quoted the purged advice was exported in silence.

**Found by** a model that tested [the one judge](../../one-judge.md).

**Cause.** Imported mail counted as traced whatever attribute was sought, but its id tells only its family.

**Fix.** An attribute that leaves no hash is traced only by a name in that same attribute.

**Test.** `test_a_purge_frees_no_thread_that_its_mark_had_withheld` in `tests/test_exports_after_changes.py`.

**Cost.** `--families thread` needs `--unrelated` after a purge in the scope, as the manual says.
