# Three needless refusals (open)

**How it showed.** All were staged on a real node. A confined key's large write is `overloaded` for as long as others keep patching one of its documents. A later page of `related` is `forbidden` after a mark
on a document outside its result. A filter of 420,000 numbers is `overloaded`, and not `too_large`, on an idle node of 64 MiB.

**Found by.** A model that read the journal.

**Cause.** A checked write has no way to hold its rivals off. A later page can't tell whether a hidden document has changed the earlier ones. The weighing of a body is only a lower bound.

**Fix.** None has been tried. The first needs a reservation of ids in the log, since the rivals may come through any node.

**Test.** Those of `tests/test_needless_refusals.py`, all expected to fail.

**Cost.** None.
