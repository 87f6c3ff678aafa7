# An interrupted salvage left a cut file under its final name

**How it showed.** After Ctrl-C, nothing told the file from a whole one, so an import would have lacked documents.

**Found by** a model that tested the operator's tools.

**Cause.** The command wrote straight to that name.

**Fix.** A collection's files end in `.partial` until both are synced.

**Test.** `test_a_salvage_that_is_cut_short_leaves_no_file_that_looks_whole`.

**Cost.** None.
