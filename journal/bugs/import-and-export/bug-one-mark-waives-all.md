# Asking for one mark exported documents with every other

**How it showed.** `export --where privilege_reviewed=true --families begattach` exported a hit and a relative with `privileged=true`.

**Found by** a model that tested import and export.

**Cause.** `Marks::on` dropped all of a document's marks if a condition asked for any one.

**Fix.** A condition waives only the attribute and the value that it names. The check for later marks compares marks, and not just documents.

**Test.** `test_asking_for_one_mark_waives_no_other`.

**Cost.** A privilege log of documents with a second mark needs `--include-privileged`.
