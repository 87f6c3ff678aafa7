# An exported keyword was split in a new collection

**How it showed.** With `--create`, the cell `Draft; final` of an export made its attribute a list.

**Found by** a model that tested the clients.

**Cause.** A table doesn't say which columns are lists.

**Fix.** An export writes no blank after a list's `;`, so in an untouched one such a column is a `keyword`. `a;b` has the very bytes of a list, and quotes would change what other tools read. So an export with such a value names that column's kind in a file beside it: see `test_an_exported_keyword_with_a_bare_semicolon_stays_one_in_a_new_collection`.

**Test.** `test_an_exported_keyword_with_a_semicolon_stays_one_in_a_new_collection`.
