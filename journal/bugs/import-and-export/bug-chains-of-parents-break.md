# A chain of parents broke in five ways

**Found by** reading the code, and by a model that tested the clients.

**How it showed.** With only `ParentID`, a package or a plain export handed over the attachments of a privileged message. With `--families`, the chain broke at a purged archive that was released, a slip sheet without a parent, a marked file that had moved to another matter, and an id without a digit.

**Cause.** Only names of shared values counted unasked, and each of those documents was left out of the links.

**Fix.** A parent's id counts unasked if nothing else ties families. A released document joins its parent to its children once that parent is sought, and a slip sheet keeps the parent that its id had. Only zeros and a list of words stand for no parent, and the documents that have `0` or such a word are no siblings.

**What is left.** A hash leads down from a parent but not up, so a file that leaves alone doesn't find the message above a released archive. An id `0` can't be told from the placeholder, nor a `0` in `BegAttach` from a family that is numbered so: blanking it would part that family, and a leak is worse than a surplus.
What `--families` adds has [its own page](bug-families-adds-only-equal-values.md).

**Tests.** `tests/test_nested_parents.py`, of which some are expected to fail in all or in part.

**Cost.** An export of such a collection now has the rounds, and the refusals for purged or hidden relatives, that one with `BegAttach` has.
