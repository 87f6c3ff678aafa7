# A word for "no parent" made one family of a whole collection

**Found by** a model that tested the clients.

**How it showed.** With `Not Applicable` or a nil GUID in `ParentID`, `--families parentid` exported or patched every document. Beside imported mail, `search` and `patch` ignored that column when they withheld families.

**Cause.** The command line had just begun to follow parents, with a shorter list of placeholders than the node's, and its own choice of columns.

**Fix.** It asks the same functions as the node.

**Test.** `test_a_word_for_no_parent_brings_in_no_stranger` and `test_parents_withhold_a_family_beside_imported_mail`.

**Cost.** None. Five narrower cases of that test run are expected failures in the same file and in `test_import_produced_again.py`. No cure was tried for them.
