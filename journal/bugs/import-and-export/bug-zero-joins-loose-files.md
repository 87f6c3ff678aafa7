# A `0` made one family of all loose files

**Found by** a model that tested the clients.

**How it showed.** With `0` in `BegAttach` for each loose file, `--families` produced them all for one hit, and `--withhold-families` withheld them all for one mark, in silence.

**Cause.** An import stores that value, and `related` joins on it.

**Fix.** A command stops if a document that it finds or withholds shares such a placeholder with another, and no document has that as its id. It prints two patches: one clears the value, and one gives a real family another name.

**Options.** An import could drop `0` as it drops `N/A`. But a data frame numbers its groups from 0, and a mark would then no longer reach that family.

**Test.** `test_a_zero_makes_no_family_of_loose_files` and the two after it.

**Cost.** One more search for each flag. A family that is really numbered 0 must be renamed once.
