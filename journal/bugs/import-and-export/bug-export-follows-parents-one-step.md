# An export followed a chain of parents only one step

**Found by** a model that tested the cures of loads and exports.

**How it showed.** With `ParentID` from a file to its archive and from that to its message, `--withhold-families` handed the file over although the message was marked or purged, and the other way round.

**Cause.** Only the families of the leaving documents were sought: that of a document's parent, and that of its own children.

**Fix.** For an attribute that names parents, shards also return the clean members that have one. The hearing asks for the families that those lead to, until there are none, and a relative counts against every leaving document of its chain.

**Tests.** `tests/test_nested_parents.py`

**Cost.** One more round for each level, and every member of such a family is read. A parent's id without a digit from 1 to 9 is taken for a placeholder and joins nothing. A purged document doesn't join its parent to its children, which matters once it has been released.
