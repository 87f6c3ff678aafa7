# A mark in other words did not stop an export

**How it showed.** Documents with `PrivYN=Yes` or `tags=legal` were exported and disclosed unasked.

**Found by** a model that tested import and export.

**Cause.** The guard was a list of words, and whatever it didn't know counted as harmless. Three trials had got past three lists.

**Fix.** There is a third verdict. A value of an attribute that isn't known metadata is *unknown*, and stops `export`, `disclose` and the console until the user withholds it or calls it harmless. The rules are now a table in `vocabulary.json`, which the program and the console only interpret. `--not-privileged tags` will be given often, so it doesn't waive a tag that mentions privilege. Declaring a collection's fields of privilege was weighed too. It needs a new stored format, and a collection that declares nothing would still need this default.

**Test.** `tests/test_marks_of_privilege.py`.

**Cost.** An export or package of coded documents needs `--not-privileged NAME` for each such attribute. The console reads the hits' coding before it offers an export.
