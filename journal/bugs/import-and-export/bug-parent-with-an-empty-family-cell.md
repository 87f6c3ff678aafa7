# A mark missed the families of some load files

**How it showed.** `export`, even with `--withhold-families`, handed over a marked parent's attachment if the parent's own `BegAttach` or `ParentID` was empty. No family was checked at all if one cell had a semicolon, or if the column was named `Bates Beg Attach`.

**Found by** a model that tested the clients.

**Cause.** A family's members were found only by a shared value of a `keyword` with one of a few names. A semicolon makes the column a list.

**Fix.** A document without a value is in the family that is named after it, and so is any under an attribute that names parents. A bare number counts only where the values are ids, since `Family ID` may be numbered apart. No search finds such a member, so `export` leaves out what the node names, and the console offers that. Each value of a list is a family, and more names are known.

**Test.** `tests/test_objections.py` and `tests/test_family_layouts.py`.

**Cost.** If documents without a value leave, the shards are asked once more. A key with a filter needs `--ignore-hidden-relatives` for those too.
